"""Two bodies approve the first vote after a change of bodies, and the others wait until "Approve by" is under an hour away."""

import re

from rig import promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 5h", cutoff="in 6h", more='approve_by = "in 4h"')
    cluster.approve(round := cluster.propose("autumn"), ["n0", "n5"])

    def says(name):
        return (cluster.get(name, "/readyz") or b"").decode()

    def alerts(name):
        return float(re.search(r"^parmix_approvals_urgent (\S+)$", cluster.get(name, "/metrics").decode(), re.M)[1]) > 0

    for name in "n0", "n5":
        is_told = within(40, lambda name=name: round[:12] in says(name) and ": n1, n2, n4 " in says(name))
        promise(is_told, f"{name} does not say whom the vote waits for: {cluster.ask(name, '/readyz')}")
        promise("is waiting for the roll" in cluster.log(name), f"the log of {name} is silent")
        promise(not alerts(name), f"{name} raises an alert hours too early")
    cluster.skip(3.5 * 3600)
    promise(within(20, lambda: alerts("n0") and alerts("n5")), "no alert fires in the last hour")
    cluster.approve(round, ["n1", "n2", "n4"])
    until("the successor to start", lambda: cluster.get("n5", cluster.path("autumn") + "/v1/key"))
    promise(within(30, lambda: says("n5") == "ready\n" and not alerts("n5")), "the notice outlasts the wait")
