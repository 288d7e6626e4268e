"""Every machine reboots, and takes a time two hours ahead from forged NTP. The cutoff is an hour off."""

from rig import promise, within
from rig.cluster import Cluster

with Cluster() as cluster:
    _, links = cluster.open_round("vote", more='auto_extend = "30m"')
    cluster.cast("vote", list(links.values())[:3])
    for name in cluster.names:
        cluster.stop(name)
        # The monotonic clock starts afresh with the machine, so the node has no use for this file.
        (cluster.dir / name / "clock-anchor.json").unlink(missing_ok=True)
    cluster.skip(2 * 3600)
    for name in cluster.names:
        cluster.start(name)
    has_closed = within(120, lambda: cluster.status("n0", "vote").get("phase") not in (None, "key-generation", "ready", "intake"))
    promise(not has_closed, "the board was sealed almost an hour before the true cutoff")
