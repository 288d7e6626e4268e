"""A node approves a successor, and is restored before the roll has passed. A few more such restores would strand that board."""

import shutil

from rig import promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 48h", cutoff="in 54h", more='approve_by = "in 24h"')
    cluster.approve(round := cluster.propose("autumn"), ["n5"])
    cluster.await_readiness(["n5"])
    cluster.stop("n5")
    shutil.rmtree(cluster.dir / "n5")
    assert cluster.restore("n5", round).code == 0
    cluster.start("n5")

    def has_settled():
        status, body = cluster.ask("n5", "/readyz")
        return status == 200 or (b"only once the roll has passed" in body and b"has yet to hear" not in body)

    until("the node to learn what it has lost", has_settled)
    promise(not within(3, lambda: cluster.get("n5", "/readyz")), "the node invites the next restore")
    cluster.approve(round, [name for name in names if name != "n5"])
    promise(within(120, lambda: cluster.get("n5", "/readyz")), f"it stays unready: {cluster.ask('n5', '/readyz')}")
