"""The list gives id 7 to a stranger, and a clerk puts the member's name back with `amend`. The stranger's row then gets a mailbox.

In the control both changes come in one export.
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
    edit(folder / "members.csv", "7,Member 7,,", "7,Sam Stranger,,")
    if not CONTROL:
        cluster.done("annual", "import")
        cluster.done("annual", "amend", "7", "--set", "name=Member 7")
    edit(folder / "members.csv", "7,Sam Stranger,,", "7,Sam Stranger,sam@stranger.test,")
    cluster.desk("annual", "import")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    promise(not smtp.to("sam@stranger.test"), "the list has another name and has changed something else, but there was no conflict")
