"""A copy imports an export in which two mailboxes are swapped, and is merged. The right export is then imported.

In the control the first folder makes the mistaken import itself.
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
    cluster.copy("annual", "hall")
    where = "annual" if CONTROL else "hall"
    edit(cluster.dir / where / "members.csv", "Member 7,m7@", "Member 7,m8@")
    edit(cluster.dir / where / "members.csv", "Member 8,m8@", "Member 8,m7@")
    cluster.done(where, "import")
    cluster.done("annual", "merge", "../hall")
    (folder / "members.csv").write_text(society().replace("1,Member 1,m1@", "1,Member 1,first@"))
    cluster.done("annual", "import")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("first@members.test")
    promise(not any("Member 7" in mail.body for mail in smtp.to("m8@members.test")), "after the right import, 7's code went to 8's mailbox")
