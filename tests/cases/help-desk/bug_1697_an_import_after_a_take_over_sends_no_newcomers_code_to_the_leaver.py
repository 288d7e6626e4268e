"""The lost desk gave a leaver's id to Zed. The backup takes over, and makes that change again with `amend`, as the guide says.

It then imports an export that still has the leaver, and has one more column. In the control it has no more columns.
"""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp = Smtp()
    cluster.copy("annual", "backup")
    cluster.done("annual", "revoke", "7")
    (cluster.dir / "annual/zed.csv").write_text("id,name,email,address,class\n7,Zed Newcomer,zed@members.test,9 Oak Lane,Savers\n")
    cluster.done("annual", "add", "--list", "zed.csv")
    cluster.done("backup", "take-over")
    cluster.done("backup", "amend", "7", "--set", "name=Zed Newcomer", "--set", "email=zed@members.test", "--set", "address=9 Oak Lane")
    if not CONTROL:
        head, *rows = society().splitlines()
        (cluster.dir / "backup/members.csv").write_text(head + ",joined\n" + "".join(row + ",2019\n" for row in rows))
    print(cluster.desk("backup", "import").text)
    print(cluster.run("mail", cwd="backup"))
    assert smtp.to("m1@members.test")
    cast = [cluster.vote("backup", mail.link).code for mail in smtp.to("m7@members.test")]
    promise(0 not in cast, "the import undid the amendment with no conflict, and the leaver has voted with the newcomer's code")
