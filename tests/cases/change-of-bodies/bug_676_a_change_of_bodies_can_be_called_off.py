"""Two bodies that were to join drop out, and stop their nodes. The others go back, as docs/changing-bodies.md says.

The control leaves those two nodes running.
"""

from rig import CONTROL, promise, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    names = cluster.replace_two_servers()
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.propose("autumn")

    if not CONTROL:
        cluster.stop("n5")
        cluster.stop("n6")
    for name in ["n0", "n1", "n4"]:
        cluster.rejoin(name, "federation", cluster.ids["federation"])
    cluster.await_readiness(cluster.names)
    plan = cluster.dir / "autumn/round.toml"
    plan.write_text(plan.read_text().replace("federation-2", "federation"))
    said = cluster.run("propose", cwd="autumn", say="yes\n")
    print("The desk:", cluster.run("issuer", "look-up", "1", "--patience", 3, cwd="annual"))
    promise(said.code == 0, f"the organiser cannot propose to the old federation: {said}")
    cluster.approve(cluster.propose("autumn"))
    promise(within(30, lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key")), "the vote does not start")
