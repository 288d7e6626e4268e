"""The list gives id 7 to a stranger. That is a conflict, which the desk settles for the member. The stranger's row then gets a mailbox.

In the control it has one from the start.
"""

from rig import CONTROL, edit, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society().replace("m7@members.test", ""), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    edit(folder / "members.csv", "7,Member 7,,7 High Street", f"7,Zed Stranger,{'zed@members.test' * CONTROL},9 Oak Lane")
    cluster.done("annual", "import")
    cluster.done("annual", "amend", "7", "--set", "name=Member 7", "--set", "address=7 High Street", "--set", "email=")
    if not CONTROL:
        edit(folder / "members.csv", "Zed Stranger,,", "Zed Stranger,zed@members.test,")
    cluster.done("annual", "import")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    promise(not smtp.to("zed@members.test"), "a member's code went to the mailbox in a row that has another person's name")
