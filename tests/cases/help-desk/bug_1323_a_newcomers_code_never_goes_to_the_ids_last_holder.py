"""A late member is revoked, and her id is given to a newcomer. The desk is lost, and its backup from in between takes over.

As it is told to, it imports the newest list, which has the newcomer, and then mails. In the control the newcomer has a fresh id.
"""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

HEADINGS = "id,name,email,address,class\n"
ZED = f"{32 if CONTROL else 31},Zed Newcomer,zed@members.test,9 Oak Lane,Savers\n"

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    (cluster.dir / "annual/eve.csv").write_text(HEADINGS + "31,Eve Late,eve@members.test,5 Elm Road,Savers\n")
    cluster.done("annual", "add", "--list", "eve.csv")
    cluster.done("annual", "revoke", "31")
    cluster.copy("annual", "backup")
    (cluster.dir / "annual/zed.csv").write_text(HEADINGS + ZED)
    cluster.done("annual", "add", "--list", "zed.csv", "--request", "ticket-2")

    cluster.done("backup", "take-over")
    (cluster.dir / "backup/members.csv").write_text(society() + ZED)
    cluster.done("backup", "import")
    print(cluster.run("mail", cwd="backup", say="yes\n"))
    astray = smtp.to("eve@members.test")
    cast = astray and cluster.vote("backup", astray[0].link)
    promise(not astray and smtp.to("zed@members.test"), f"the revoked member was mailed the newcomer's code, and has voted with it: {cast}")
