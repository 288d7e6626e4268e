"""The four servers approve a vote, and the organiser corrects the list before the witness has approved. All approve the correction.
One server then loses its disk, and is restored with that round's backup, as the guide says. The other servers must be ready.

In the control the wording is corrected, and not the list.
"""

import shutil
import time

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.new("vote", open="in 30m", more=AT_ONCE)
    cluster.approve(cluster.propose("vote"), cluster.names[:4])
    until("the key", lambda: cluster.get("n0", cluster.path("vote") + "/v1/key"))
    if CONTROL:
        cluster.edit("vote", "agreement", "offer")
    else:
        with open(cluster.dir / "vote/members.csv", "a") as members:
            members.write("11,Member 11\n")
    round = cluster.propose("vote")
    cluster.approve(round)
    cluster.invite("vote")
    cluster.await_readiness()

    cluster.stop("n3")
    shutil.rmtree(cluster.dir / "n3")
    assert cluster.restore("n3", round).code == 0
    cluster.start("n3")
    cluster.await_readiness(["n3"])
    time.sleep(15)
    is_ready = within(30, lambda: all(cluster.get(name, "/readyz") for name in cluster.names))
    for name in cluster.names:
        alarms = [line for line in cluster.get(name, "/metrics").decode().splitlines() if line.startswith("parmix_register_")]
        print(name, cluster.ask(name, "/readyz"), alarms)
    promise(is_ready, "all five nodes run, and three are unready for good, for the register of a round that was replaced")
