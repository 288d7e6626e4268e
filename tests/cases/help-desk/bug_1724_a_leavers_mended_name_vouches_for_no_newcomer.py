"""The desk mends a slip in 7's name. After the backup it gives her id to Zed, and is lost. The next export has caught up with the slip only.

In the control the export has not."""


from rig import CONTROL, edit, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    cluster.desk("annual", "amend", "7", "--set", "name=Membre 7")
    cluster.copy("annual", "backup")
    cluster.desk("annual", "revoke", "7")
    (home / "zed.csv").write_text("id,name,email,address\n7,Zed Newcomer,zed@members.test,9 Oak Lane\n")
    cluster.desk("annual", "add", "--list", "zed.csv")
    cluster.desk("backup", "take-over")
    CONTROL or edit(cluster.dir / "backup/members.csv", "7,Member 7,", "7,Membre 7,")
    cluster.desk("backup", "import")
    cluster.show("mail", cwd="backup")
    assert smtp.to("m2@members.test")
    astray = smtp.to("m7@members.test")
    promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('backup', astray[0].link)}")
