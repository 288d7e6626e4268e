"""A later vote is aborted. Two of four servers are then replaced, with another vote, and the leavers stop their nodes as the guide allows.
The staying nodes are restarted, one at a time. The aborted vote must be held again by naming the new federation in its own folder
(changing-bodies.md). In the control the leavers keep running."""

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", more=AT_ONCE + "paper_ballots = 4\n")
    cluster.approve(aborted := cluster.propose("autumn"))
    until("the mark", lambda: cluster.run("issuer", "paper", "7", "--manifest", "../autumn/manifest.json", cwd="annual").code == 0)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    cluster.make_node("n5", 5)
    cluster.make_node("n6", 6)
    names = ["n0", "n1", "n6", "n5", "n4"]
    federation = cluster.make_federation("federation-2", names[:4], names[4:])
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness(names)
    cluster.later("winter", "annual", "federation-2", open="in 30h", cutoff="in 35h")
    cluster.approve(cluster.propose("winter"), names)
    until("hand-over", lambda: cluster.run("hand-over", "n2", "--to", "annual/successor.json", say="yes\n").code == 0)
    until("key", lambda: cluster.get("n0", cluster.path("winter") + "/v1/key"))
    if not CONTROL:
        cluster.stop("n2")
        cluster.stop("n3")
    for name in names:
        cluster.stop(name)
        cluster.start(name)
        cluster.await_readiness([name])
    cluster.edit("autumn", "../federation", "../federation-2")
    said = cluster.run("propose", cwd="autumn", say="yes\nyes\n")
    promise(said.code == 0, f"the aborted vote cannot be held again from its folder: {said}")
    cluster.later("again", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    said = cluster.run("propose", "--replaces", first, cwd="again", say="yes\nyes\n")
    promise(said.code == 1 and first[:12] in said.err, f"a vote that has a result is held again: {said}")
