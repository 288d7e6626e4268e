"""Just after the result, a node starts with a date that is 30 days ahead, and hears no peer."""

from rig import DAY, promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    cluster.close("vote")
    until("n0 to note the end", lambda: list((cluster.dir / "n0").rglob("ended.json")))
    for name in cluster.names:
        cluster.stop(name)
    cluster.skip(30 * DAY)
    cluster.start("n0")
    # A node that hears nobody goes by the blocks that it has after a minute.
    is_destroyed = within(80, lambda: not cluster.secret("n0", round).exists())
    promise(not is_destroyed, "a server destroyed its secret by a date that no peer confirmed")
