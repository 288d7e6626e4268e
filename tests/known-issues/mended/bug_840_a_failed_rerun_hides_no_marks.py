"""A member holds a paper ballot in a first vote, which is aborted. The organiser proposes it again from its folder. One body approves,
but the others won't, so it removes that round. The vote is then held with other bodies, under the same title.
In the control there is no such first attempt, and `propose` refuses as in bug 840's case."""

import json

from rig import CONTROL, promise, until
from rig.console import change
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"
with Bodies() as cluster:
    aborted, links = cluster.open_round("annual", more=PAPER)
    register = json.loads((cluster.dir / "annual/manifest.json").read_text())["register"]
    change(cluster, "annual", "paper", "7")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    if not CONTROL:
        cluster.approve(attempt := cluster.propose("annual"), ["n0"])
        until("the board to list it", lambda: attempt.encode() in cluster.get("n0", f"/registers/{register[:16]}/v1/status"))
        cluster.ok("retire", "n0", "--round", attempt, "--remove", "--unfinished")
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.later("again", "annual", "federation-2", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.edit("again", "The again vote", "Annual vote")
    said = cluster.run("propose", cwd="again", say="yes\n")
    print("propose exits", said.code, "and names the aborted round:", aborted[:12] in said.text)
    if aborted[:12] in said.text:
        cluster.ok("propose", "--replaces", aborted, cwd="again", say="yes\nyes\n")
    cluster.approve(rerun := cluster.round_of("again"), names)
    until("the rerun to start", lambda: cluster.get("n0", cluster.path("again") + "/v1/key"), 40)
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("again", links["1"], "--round", rerun).code == 0, 20)
    promise(cluster.vote("again", links["7"], "--round", rerun).code != 0, "with no word from propose, a member who holds a paper ballot votes online too")
