"""K5. The desk changes a mailbox and adds a late member, and is then lost. Its backup takes over, and imports the newest list, as told.

The clerk's change is in no list. In the control the backup is made after both changes.
"""

from rig import CONTROL, promises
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
    astray = smtp.to("m7@members.test")
    promises(
        (not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('backup', astray[0].link)}"),
        (smtp.to("m6@members.test"), "a member whose row is not lost gets no code"),
    )
    cluster.desk("backup", "amend", "7", "--set", "address=7 Low Street")
    (cluster.dir / "backup/one.csv").write_text("id,email\n7,m7@members.test\n")
    CONTROL or cluster.desk("backup", "import", "--list", "one.csv")
    cluster.show("mail", cwd="backup")
    promises((not smtp.to("m7@members.test"), "a new street, or a row with the replaced mailbox, has let the code go there"))
    cluster.desk("backup", "amend", "7", "--set", "email=new7@members.test")
    cluster.show("mail", cwd="backup")
    promises((len(smtp.to("new7@members.test")) == 1, "the mailbox that was given again gets no code"))
