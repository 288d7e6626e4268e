"""Two bodies of five have approved a later vote, and its "Approve by" is half an hour away.

`status` must name the others. In the control all have approved but n3, so that the round has begun.
"""

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.open_round("annual")
    cluster.later("autumn", "annual", open="in 5h", cutoff="in 6h", more='approve_by = "in 30m"')
    cluster.approve(cluster.propose("autumn"), ["n0", "n1", "n2", "n4"] if CONTROL else ["n0", "n1"])
    if CONTROL:
        until("the vote to start", lambda: cluster.status("n0", "autumn") and cluster.status("n1", "autumn"))
        cluster.stop("n2")
        cluster.stop("n3")

    is_named = within(15, lambda: ("n3" if CONTROL else "Not approved by n2, n3, n4.") in cluster.run("status", cwd="autumn").text)
    print(cluster.run("status", cwd="autumn"))
    print("/readyz:", cluster.ask("n0", "/readyz"))
    print(*(line for line in cluster.get("n0", "/metrics").decode().splitlines() if "waiting" in line and line[0] != "#"), sep="\n")
    promise(is_named, "`status` names none of the bodies that have yet to approve")
    promise(CONTROL or within(15, lambda: b"for n2, n3 to approve" in cluster.ask("n0", "/readyz")[1]), "/readyz names nobody")
