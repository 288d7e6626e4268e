"""K5. The desk changes a mailbox and adds a late member, and is then lost. Its backup takes over, and imports the newest list, as told.

The clerk's change is in no list. In the control the backup is made after both changes.
"""

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(10), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    if not CONTROL:
        cluster.copy("annual", "backup")
    cluster.desk("annual", "amend", "7", "--set", "email=new7@members.test")
    (cluster.dir / "annual/late.csv").write_text("id,name,email,address\n31,Eve Late,eve@members.test,5 Elm Road\n")
    cluster.desk("annual", "add", "--list", "late.csv")
    if CONTROL:
        cluster.copy("annual", "backup")
    cluster.show("issuer", "take-over", cwd="backup")
    cluster.show("issuer", "import", cwd="backup")
    smtp = Smtp()
    set_up_mail(cluster, "backup")
    cluster.show("mail", cwd="backup")
    promise(smtp.to("eve@members.test"), "the late member gets no code")
