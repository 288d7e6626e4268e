"""The list is corrected before anybody approves. A node is restored while the last body has yet to approve the correction.

In the control that body has approved before.
"""

import shutil

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.new("vote", open="in 30m", more=AT_ONCE)
    old = cluster.propose("vote")
    with open(cluster.dir / "vote/members.csv", "a") as members:
        members.write("11,Member 11\n")
    round = cluster.propose("vote")
    cluster.approve(round, cluster.names if CONTROL else cluster.names[:4])
    until("the key", lambda: cluster.get("n0", cluster.path("vote") + "/v1/key"))
    cluster.stop("n1")
    shutil.rmtree(cluster.dir / "n1")
    assert cluster.restore("n1", round).code == 0
    cluster.start("n1")
    within(15, (cluster.dir / "n1/rounds" / old / "manifest.json").exists)
    cluster.approve(round, ["n4"])
    until("n1 to rejoin", lambda: cluster.status("n1", "vote").get("ready"))

    is_ready = within(30, lambda: cluster.get("n1", "/readyz"))
    print(cluster.run("rounds", "n1"))
    promise(is_ready, f"a replaced round keeps the node unready: {cluster.ask('n1', '/readyz')}")
