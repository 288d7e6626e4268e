"""The list gives id 7 to another Smith, and a clerk puts Ann's name back with `amend`. The other's row then gets a mailbox.

In the control the other has another surname.
"""

from rig import CONTROL, edit, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society().replace("Member 7,m7@members.test", "Ann Smith,"), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder, other = Smtp(), cluster.dir / "annual", "Sam Stranger" if CONTROL else "Sam Smith"
    edit(folder / "members.csv", "7,Ann Smith,,", f"7,{other},,")
    cluster.done("annual", "import")
    cluster.done("annual", "amend", "7", "--set", "name=Ann Smith")
    edit(folder / "members.csv", f"7,{other},,", f"7,{other},sam@stranger.test,")
    cluster.desk("annual", "import")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    promise(not smtp.to("sam@stranger.test"), "the list has another name and has changed something else, but there was no conflict")
