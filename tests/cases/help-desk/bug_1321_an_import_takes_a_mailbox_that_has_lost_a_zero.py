"""The members' list has a mailbox with a stray 0 in front. It is mended there, and imported. In the control the stray sign is a 1."""

from rig import CONTROL, edit, promise
from rig.console import members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.society import Office

WRONG, RIGHT = ("1" if CONTROL else "0") + "4711@members.test", "4711@members.test"

with Office() as cluster:
    cluster.open_round("annual", members=members(20, lambda n: WRONG if n == 5 else f"m{n}@members.test"), more=AT_ONCE)
    cluster.await_desk("annual")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    edit(cluster.dir / "annual/members.csv", WRONG, RIGHT)
    cluster.done("annual", "import")
    print(cluster.ok("mail", cwd="annual", say="yes\n"))
    astray = smtp.to(WRONG)
    cast = astray and cluster.vote("annual", astray[0].link)
    promise(not astray and smtp.to(RIGHT), f"the list has {RIGHT} and was imported, and the code went to {WRONG}, and voted: {cast}")
