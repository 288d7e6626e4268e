"""A correction of the list founds a new register, and each yes removes the old round. One node is then restored. In the control it only restarts."""

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.new("vote", open="in 2h", cutoff="in 3h")
    cluster.approve(cluster.propose("vote"))
    old = cluster.path("vote") + "/v1/status"
    for name in cluster.names:
        until(f"{name} to run the old round", lambda name=name: cluster.get(name, old))
    with (cluster.dir / "vote/members.csv").open("a") as members:
        members.write("11,Member 11\n")
    cluster.approve(correction := cluster.propose("vote"))
    until("the old round to be gone", lambda: not any(cluster.get(name, old) for name in cluster.names))
    until("the correction to start", lambda: cluster.has_started("vote"))

    if CONTROL:
        cluster.stop("n0")
    else:
        cluster.wipe(["n0"], correction)
    cluster.start("n0")
    until("the node to be back", lambda: cluster.has_started("vote"))
    promise(not within(60, lambda: cluster.get("n0", old)), "a restored node serves the round that was replaced")
