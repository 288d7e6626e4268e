"""The desk changes a member's mailbox. A copy from before proposes a change of bodies while two of the five nodes are paused.

They go on afterwards, and no board is ever lost. In the control no node is paused.
"""

import signal
import time

from rig import CONTROL, promises, until
from rig.console import members, set_up_mail
from rig.smtp import Smtp
from rig.stories import Suspect, warnings

with Suspect() as cluster:
    first, links = cluster.hold("annual", members=members(10))
    cluster.await_retirement(first)
    cluster.copy("annual", "backup")
    cluster.desk("annual", "amend", "7", "--set", "email=new7@members.test")
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.later("autumn", "backup", "federation-2", open="in 70m", cutoff="in 5h")
    slow = [] if CONTROL else ["n3", "n4"]
    for name in slow:
        cluster.running[name].send_signal(signal.SIGSTOP)
    began = time.monotonic()
    said = cluster.run("propose", cwd="autumn", say="yes\nyes\n")
    print(f"propose, in {time.monotonic() - began:.0f} s:", said.code, warnings(said), said.err[-500:])
    for name in slow:
        cluster.running[name].send_signal(signal.SIGCONT)
    if "another copy of this desk" not in said.err:
        cluster.approve(cluster.round_of("autumn"), names)
        until("the successor to start", lambda: all(cluster.has_started("autumn", name) for name in names), 60)
        cluster.skip(4400)
        cluster.await_vote("autumn", names)
        smtp = Smtp()
        set_up_mail(cluster, "backup")
        cluster.show("mail", "--reminder", "1", cwd="backup")
        astray = smtp.to("m7@members.test")
        promises((not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('autumn', astray[0].link)}"))
