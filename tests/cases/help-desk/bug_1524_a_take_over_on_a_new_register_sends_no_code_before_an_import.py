"""The desk amends a mailbox, signs a new register, and is lost before it does more. Its backup takes over, and is told that it lacks changes.

In the control the later vote is on the same register.
"""

import shutil

from rig import CONTROL, promise, within
from rig.console import members, set_up_mail
from rig.operator import Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    first, _ = cluster.hold("annual", members=members(10))
    cluster.await_retirement(first)
    set_up_mail(cluster, "annual")
    smtp = Smtp()
    cluster.copy("annual", "backup")
    cluster.ok("issuer", "amend", "7", "--set", "email=new7@members.test", cwd="annual")
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 2h")
    cluster.ok("propose", *([] if CONTROL else ["--new-register"]), cwd="autumn", say="yes\n")
    cluster.approve(cluster.round_of("autumn"))
    assert within(60, lambda: cluster.has_started("autumn", "n0"))
    if not CONTROL:
        shutil.copy(cluster.dir / "annual/successor.json", cluster.dir / "backup")
    print(cluster.ok("issuer", "take-over", cwd="backup", say="yes\n"))
    print(cluster.run("mail", "--again", "7", cwd="backup"))
    promise(not smtp.to("m7@members.test"), "a backup that lacks a change has taken over, and sent a code to a replaced mailbox with no import")
