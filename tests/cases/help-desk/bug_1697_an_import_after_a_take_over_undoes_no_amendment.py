"""Member 7 has the desk replace her mailbox. After the backup, the desk revokes her by mistake and adds her again, and is lost.

The backup, which has the right mailbox, takes over and imports an export in which only her street is new. In the control the lost desk reissued her code.
"""

from rig import CONTROL, edit, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp = Smtp()
    cluster.done("annual", "amend", "7", "--set", "email=right@members.test")
    cluster.copy("annual", "backup")
    if CONTROL:
        cluster.done("annual", "reissue", "7")
    else:
        cluster.done("annual", "revoke", "7")
        cluster.done("annual", "add", "7", "--constituency", "Savers")
    cluster.done("backup", "take-over")
    edit(cluster.dir / "backup/members.csv", ",7 High Street", ",3 New Road")
    print(cluster.desk("backup", "import").text)
    print(cluster.run("mail", cwd="backup"))
    assert smtp.to("m1@members.test")
    cast = [cluster.vote("backup", mail.link).code for mail in smtp.to("m7@members.test")]
    promise(0 not in cast, "the import undid an amendment with no conflict, and the replaced mailbox got a code that has voted")
