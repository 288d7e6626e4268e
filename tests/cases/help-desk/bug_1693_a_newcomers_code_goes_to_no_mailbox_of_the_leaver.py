"""Member 7 gives the desk a mailbox, and later leaves. The next export has Zed, with no mailbox, under her id. He is imported and added.

The import's conflict is settled with `amend`, as it advises. In the control Zed is added before the export is saved.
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
    cluster.done("annual", "amend", "7", "--set", "email=leaver@members.test")
    cluster.done("annual", "revoke", "7")
    zed = "7,Zed Newcomer,,9 Oak Lane"
    (folder / "zed.csv").write_text(f"id,name,email,address,class\n{zed},Savers\n")
    if not CONTROL:
        edit(folder / "members.csv", "7,Member 7,,7 High Street", zed)
        if "CONFLICTS" in cluster.desk("annual", "import").text:
            cluster.done("annual", "amend", "7", "--set", "name=Zed Newcomer", "--set", "address=9 Oak Lane")
    cluster.done("annual", "add", "--list", "zed.csv")
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    cast = [cluster.vote("annual", mail.link).code for mail in smtp.to("leaver@members.test")]
    promise(0 not in cast, "the id's last holder was mailed the newcomer's code, and has voted with it")
