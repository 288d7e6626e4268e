"""A member holds a paper ballot in a first vote, which is aborted. The roll passes to other bodies with another vote, and the body
that left switches its node off. Two of the three servers that stay remove the old register. The first vote is then held again as
changing-bodies.md says. In the control they keep the old register."""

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
    cluster.change_bodies("other", "annual", open="in 6h", cutoff="in 7h")
    cluster.stop("n3")
    names = list(cluster.running)
    for name in () if CONTROL else ("n1", "n2"):
        for id in aborted, register:
            cluster.ok("retire", name, "--round", id, "--remove", "--unfinished")
        until("the board to stop", lambda name=name: not cluster.get(name, f"/registers/{register[:16]}/v1/status"))
    cluster.later("again", "annual", "federation-2", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.edit("again", "The again vote", "Annual vote")
    said = cluster.run("propose", "--replaces", aborted, cwd="again", say="yes\nyes\n")
    print("--replaces exits", said.code, said.err)
    if said.code:
        said = cluster.ok("propose", cwd="again", say="yes\n")
        print("without it, propose warns:", "WARNING" in said.text)
    cluster.approve(rerun := cluster.round_of("again"), names)
    until("the rerun to start", lambda: cluster.get("n0", cluster.path("again") + "/v1/key"), 40)
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("again", links["1"], "--round", rerun).code == 0, 20)
    promise(cluster.vote("again", links["7"], "--round", rerun).code != 0, "a member who holds a paper ballot votes online too")
