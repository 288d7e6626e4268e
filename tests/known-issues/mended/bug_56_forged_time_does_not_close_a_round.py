"""Every node's time of day steps two hours ahead while its monotonic clock runs on, as after forged NTP. The cutoff is an hour off."""

from rig import promise, within
from rig.cluster import Cluster

with Cluster() as cluster:
    _, links = cluster.open_round("vote", more='auto_extend = "30m"')
    cluster.cast("vote", list(links.values())[:3])
    cluster.skip(2 * 3600)
    has_closed = within(120, lambda: cluster.status("n0", "vote").get("phase") not in (None, "intake"))
    promise(not has_closed, "the board was sealed almost an hour before the true cutoff")
