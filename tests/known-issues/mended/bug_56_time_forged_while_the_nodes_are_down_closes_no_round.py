"""Every node is down when its machine, which runs on, takes a time two hours ahead from forged NTP. The cutoff is an hour off."""

from rig import promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote", more='auto_extend = "30m"')
    cluster.cast("vote", list(links.values())[:3])
    for name in cluster.names:
        anchors = cluster.dir / name / "clock-anchor.json"
        until(f"{name} to save the round's anchor", lambda: anchors.exists() and round in anchors.read_text())
        cluster.stop(name)
    cluster.skip(2 * 3600)
    for name in cluster.names:
        cluster.start(name)
    has_closed = within(120, lambda: cluster.status("n0", "vote").get("phase") not in (None, "key-generation", "ready", "intake"))
    promise(not has_closed, "the board was sealed almost an hour before the true cutoff")
