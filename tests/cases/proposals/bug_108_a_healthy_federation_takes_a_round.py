"""Eight proposals reach no node, since the nodes are down. The nodes then start, and the organiser proposes again."""

from rig import promise, within
from rig.cluster import Cluster

# Each takes two of a node's sixteen keys.
DRAFTS = 8

with Cluster() as cluster:
    for name in cluster.names:
        cluster.stop(name)
    for number in range(DRAFTS):
        cluster.new(f"draft{number}")
        said = cluster.run("propose", cwd=f"draft{number}", say="yes\n")
        assert said.code == 4, said
    for name in cluster.names:
        cluster.start(name)
    cluster.new("vote")
    cluster.run("propose", cwd="vote", say="no\n")
    promise(not list(cluster.dir.glob("n*/rounds/*")), "a proposal was sent without a yes")
    is_taken = within(20, lambda: cluster.run("propose", cwd="vote", say="yes\n").code == 0)
    assert is_taken or "one-time key" in cluster.run("propose", cwd="vote", say="yes\n").err
    promise(is_taken, "every node is up, and none offers a key that the organiser will take")
