"""All nodes start with clocks that are 300 days fast, and end the round. One server is away, and comes back with the right time."""

from rig import DAY, promise, within
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    for name in cluster.names:
        cluster.stop(name)
    cluster.skip(300 * DAY)
    for name in cluster.names[1:]:
        cluster.start(name)
    cluster.close("vote", 300 * DAY)
    is_destroyed = within(60, lambda: not any(cluster.secret(name, round).exists() for name in cluster.names[1:]))
    promise(is_destroyed, "a server still has its secret, although three of four hold the record")

    assert cluster.secret("n0", round).exists()
    cluster.skip(3700)
    cluster.start("n0")
    promise(within(60, lambda: not cluster.secret("n0", round).exists()), "a server that was away still has its secret")
