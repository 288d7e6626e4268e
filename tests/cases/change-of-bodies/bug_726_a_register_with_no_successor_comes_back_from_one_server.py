"""After a vote the bodies change, and the roll is not passed on. Two servers stay, and one of them loses its disk."""

from rig import promise, within
from rig.life import Life
from rig.operator import Bodies

with Bodies(4, 0) as cluster:
    # With one node down, every block has the votes of all the others.
    cluster.stop(cluster.names.pop())
    round, _ = cluster.hold("annual")
    cluster.await_retirement(round)
    cluster.stop("n2")
    cluster.make_node("n5", 5)
    cluster.make_node("n6", 6)
    names = ["n0", "n1", "n5", "n6"]
    federation = cluster.make_federation("federation-2", names, [])
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    Life.lose_disk(cluster, "n1")
    result = cluster.path("annual") + "/v1/result"
    promise(within(60, lambda: cluster.get("n1", result)), "a restored node never gets a vote that another server serves")
