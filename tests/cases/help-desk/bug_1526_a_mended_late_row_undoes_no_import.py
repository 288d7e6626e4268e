"""Eve is added late. The members' list then gives her a new mailbox, which is imported. A slip in her old one is mended in late.csv.

Both sides have changed the value, so it is a conflict. In the control her new mailbox comes by `amend`.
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
    (folder / "late.csv").write_text("id,name,email,address,class\n31,Eve Late,eve@old-wrok.test,9 Oak Lane,Savers\n")
    cluster.done("annual", "add", "--list", "late.csv")
    if CONTROL:
        cluster.done("annual", "amend", "31", "--set", "email=eve@new-home.test")
    else:
        (folder / "members.csv").write_text(society() + "31,Eve Late,eve@new-home.test,9 Oak Lane,Savers\n")
        cluster.done("annual", "import")
    edit(folder / "late.csv", "old-wrok", "old-work")
    cluster.desk("annual", "add", "--list", "late.csv")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    promise(not smtp.to("eve@old-work.test"), "her code went to the mailbox that an import had replaced, and no conflict was named")
