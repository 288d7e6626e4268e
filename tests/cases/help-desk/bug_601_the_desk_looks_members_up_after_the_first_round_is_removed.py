"""The bodies remove a retired round, as their guide allows, and approve a later vote. The desk looks a member up.

The control keeps the first round on the nodes.
"""

from rig import CONTROL, promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.ok("finish", cwd="annual")
    for name in [] if CONTROL else cluster.names:
        cluster.ok("retire", name, "--round", first, "--remove")
        until("the round to go", lambda name=name: not cluster.status(name, "annual"))
    cluster.later("autumn", "annual", open="in 3h", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"))
    until("the later vote's key", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    cluster.ok("issuer", "revoke", "7", cwd="annual")

    said = cluster.run("issuer", "look-up", "7", "--patience", 10, cwd="annual")
    promise(said.code == 0 or "--manifest" in said.text, f"every node is well, and the desk can look nobody up: {said}")
    listed = cluster.ok("issuer", "look-up", "--list", "members.csv", cwd="annual")
    promise("7 is revoked" in listed.out and "8 is on the roll" in listed.out, f"a list gets other answers: {listed}")
