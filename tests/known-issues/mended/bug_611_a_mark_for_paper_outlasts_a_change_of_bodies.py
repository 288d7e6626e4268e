"""A member holds a paper ballot. The vote is aborted, one body is replaced, and the vote is held again.

The member must not vote online too. The control holds it again with the same bodies.
"""

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.approve(aborted := cluster.propose("autumn"))
    until("the mark", lambda: cluster.run("issuer", "paper", "7", "--manifest", "../autumn/manifest.json", cwd="annual").code == 0)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)

    names = cluster.names
    if not CONTROL:
        federation, names = cluster.second_federation()
        for name in names:
            cluster.rejoin(name, "federation-2", federation)
        cluster.await_readiness()
        plan = cluster.dir / "autumn/round.toml"
        plan.write_text(plan.read_text().replace("../federation", "../federation-2"))
    cluster.approve(rerun := cluster.propose("autumn"), names)
    until("the rerun to start", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("autumn", links["1"], "--round", rerun).code == 0)
    promise(cluster.vote("autumn", links["7"], "--round", rerun).code != 0, "a member who holds a paper ballot votes online too")
