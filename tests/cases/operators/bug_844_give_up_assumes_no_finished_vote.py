"""A server is down while a later vote is proposed and approved. Its operator is asked to give that vote up, and runs
`parmix give-up node`. In the control the node was up until it had the proposal."""

from rig import CONTROL, promise
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    if not CONTROL:
        cluster.stop("n0")
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"), list(cluster.running))
    if CONTROL:
        cluster.stop("n0")
    print(said := cluster.run("give-up", "n0", "--reason", "This vote can never end."))
    print(status := cluster.run("status", cwd="annual"))
    promise(said.code != 0 and "given up" not in status.out, "give-up succeeds, and the server has publicly given up the finished vote")
