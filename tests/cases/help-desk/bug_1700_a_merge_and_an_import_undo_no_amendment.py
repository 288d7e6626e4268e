"""Member 7 has the desk replace her mailbox, and an export has a third one. A copy of the desk imports it, which makes a conflict, and is merged.

The desk then imports the same export. Nobody settles anything. In the control the desk itself imports it both times.
"""

from rig import CONTROL, edit, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    cluster.done("annual", "amend", "7", "--set", "email=right@members.test")
    edit(folder / "members.csv", "m7@members.test", "wrong@members.test")
    cluster.copy("annual", "hall")
    cluster.desk("annual" if CONTROL else "hall", "import")
    if not CONTROL:
        cluster.desk("annual", "merge", "../hall")
    cluster.desk("annual", "import")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    promise(not smtp.to("wrong@members.test"), "both sides have changed the mailbox, nobody settled that, and the list's got the code")
