"""The clocks are 300 days fast when the round ends, and the nodes next run with the right time six days later."""

from rig import DAY, promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    cluster.close("vote", 300 * DAY)
    until("n0 to note the end", lambda: list((cluster.dir / "n0").rglob("ended.json")))
    for seconds in 6 * DAY, 10 * DAY:
        for name in cluster.names:
            cluster.stop(name)
        cluster.skip(seconds)
        for name in cluster.names:
            cluster.start(name)
        until("the result", lambda: cluster.get("n0", cluster.path("vote") + "/v1/result"))
        is_destroyed = within(12, lambda: not cluster.secret("n0", round).exists())
        assert seconds > 7 * DAY or not is_destroyed, "the secret was destroyed too early"
    promise(is_destroyed, "ten days after the result, with its clock right, a server still has its secret")
