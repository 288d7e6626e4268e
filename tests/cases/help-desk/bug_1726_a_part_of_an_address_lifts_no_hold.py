"""The desk moves member 1 to another street and town, and is lost. In the backup a clerk mends only her postcode, and is not warned.

In the control the clerk gives the whole address.
"""

from rig import CONTROL, promise
from rig.console import change, rows
from rig.operator import AT_ONCE
from rig.stories import Suspect

NEW = ["--set", "street=9 New Road", "--set", "town=Newtown", "--set", "postcode=ZZ1 9ZZ"]
with Suspect() as cluster:
    members = "id,name,street,town,postcode\n" + "".join(f"{n},Member {n},{n} High Street,Oldtown,AB{n} 1CD\n" for n in range(1, 11))
    cluster.open_round("annual", members=members, more=AT_ONCE)
    change(cluster, "annual", "revoke", "10")
    cluster.copy("annual", "backup")
    cluster.desk("annual", "amend", "1", *NEW)
    cluster.desk("backup", "take-over")
    cluster.desk("backup", "import")
    cluster.desk("backup", "amend", "1", *(NEW if CONTROL else NEW[-2:]))
    cluster.show("issuer", "reissue", "1", "--out", "again", cwd="backup")
    astray = [row for row in rows(cluster.dir / "backup/again/credentials.csv") if row["street"] == "1 High Street"]
    promise(not astray, f"a letter goes to the replaced street, and counts: {astray and cluster.counts('backup', astray[0]['link'])}")
