"""The desk imports a mailbox, replaces it by amend, and is lost. A backup takes over and imports the export: 7 is held back.

The same backup is restored again and does the same. In the control that happens only once."""


from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    cluster.copy("annual", "backup")
    cluster.copy("annual", "backup2")
    export = (home / "members.csv").read_text().replace("m7@", "moved7@")
    (home / "members.csv").write_text(export)
    cluster.desk("annual", "import")
    cluster.desk("annual", "amend", "7", "--set", "email=right7@members.test")
    for folder in ["backup2"] if CONTROL else ["backup", "backup2"]:
        cluster.desk(folder, "take-over")
        (cluster.dir / folder / "members.csv").write_text(export)
        cluster.desk(folder, "import")
    cluster.show("mail", cwd="backup2")
    assert smtp.to("m2@members.test")
    astray = smtp.to("moved7@members.test")
    promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('backup2', astray[0].link)}")
