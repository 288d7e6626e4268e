"""A member holds a paper ballot in the FIRST vote of a register. That vote is aborted, and held again with other bodies, from a
folder made with new --after as docs/changing-bodies.md says. In the control the same bodies hold it again, from its own folder."""

from rig import CONTROL, promise, until
from rig.console import change
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"
with Bodies() as cluster:
    aborted, links = cluster.open_round("annual", more=PAPER)
    change(cluster, "annual", "paper", "7")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    if CONTROL:
        folder, names = "annual", cluster.names
        cluster.edit(folder, 'open = "in 0s"', 'open = "in 70m"')
        cluster.edit(folder, "in 1h", "in 5h")
    else:
        federation, names = cluster.second_federation()
        for name in names:
            cluster.rejoin(name, "federation-2", federation)
        cluster.await_readiness()
        cluster.later(folder := "again", "annual", "federation-2", open="in 70m", cutoff="in 5h", more=PAPER)
        cluster.edit(folder, "The again vote", "Annual vote")
        said = cluster.run("propose", cwd=folder, say="yes\nyes\n")
        promise(said.code == 1 and f"--replaces {aborted}" in said.err, "the vote is proposed again without its marks, and with no word")
    cluster.ok("propose", *([] if CONTROL else ["--replaces", aborted]), cwd=folder, say="yes\nyes\n")
    cluster.edit(folder, "the agreement", "the new agreement")
    cluster.propose(folder)
    cluster.approve(rerun := cluster.round_of(folder), names)
    until("the rerun to start", lambda: cluster.get("n0", cluster.path(folder) + "/v1/key"))
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote(folder, links["1"], "--round", rerun).code == 0, 20)
    promise(cluster.vote(folder, links["7"], "--round", rerun).code != 0, "a member who holds a paper ballot votes online too")
