"""Member 7's name is amended. She leaves, and a copy of the desk gives her id to Zed, and is merged. Her row in the list then gets a mailbox.

In the control the desk itself gives Zed the id.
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
    cluster.done("annual", "amend", "7", "--set", "name=Ann Seven")
    cluster.copy("annual", "hall")
    desk = "annual" if CONTROL else "hall"
    cluster.done(desk, "revoke", "7")
    (cluster.dir / desk / "late.csv").write_text("id,name,email,address,class\n7,Zed Newcomer,,9 Oak Lane,Savers\n")
    cluster.done(desk, "add", "--list", "late.csv")
    if not CONTROL:
        cluster.desk("annual", "merge", "../hall")
    edit(folder / "members.csv", "7,Member 7,,", "7,Member 7,leaver@members.test,")
    cluster.desk("annual", "import")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    cast = [cluster.vote("annual", mail.link).code for mail in smtp.to("leaver@members.test")]
    promise(0 not in cast, "the id's last holder was mailed the newcomer's code, and has voted with it")
