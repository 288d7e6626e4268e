"""Every node runs. The first vote of a new federation is proposed, and later open. `forget` must keep the desk, both in
the folder with the roll and in a copy that has yet to get successor.json.

The control holds the later vote with the same bodies.
"""

from rig import CONTROL, promise, until
from rig.operator import Bodies

with Bodies() as cluster:

    def keeps_desk(folder):
        print(folder, cluster.run("forget", cwd=folder, say="yes\n").out)
        return (cluster.dir / folder / "issuer.secret").exists()

    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.ok("finish", cwd="annual")
    cluster.copy("annual", "hall")
    names = cluster.names
    if not CONTROL:
        federation, names = cluster.second_federation()
        for name in names:
            cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation" if CONTROL else "federation-2", open="in 70m", cutoff="in 5h")
    second = cluster.propose("autumn")
    cluster.approve(second, names[:2])
    cluster.await_readiness()
    if CONTROL:
        register = "/registers/" + cluster.rounds("n0")[second]["register"][:16] + "/v1/status"
        for name in names:
            until("the board to list the vote", lambda name=name: second.encode() in cluster.get(name, register))
    cluster.copy("annual", "home")
    cluster.copy("hall", "foyer")
    while_proposed = keeps_desk("home") and keeps_desk("foyer")

    cluster.approve(second, names[2:])
    until("the vote to start", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("autumn", links["1"], "--round", second).code == 0)
    promise(keeps_desk("hall"), "`forget` destroys a desk while the successor's vote is open")
    promise(while_proposed, "`forget` destroys the desk while the successor's vote waits for approvals")
