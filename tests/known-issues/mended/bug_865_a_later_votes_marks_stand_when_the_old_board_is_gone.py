"""A member holds a paper ballot in a LATER vote, which is aborted. The roll passes to other bodies, the body that left switches its
node off, and two that stay remove the old register. The vote is then held again. In the control they keep the old register."""

import json

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"
with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    register = json.loads((cluster.dir / "annual/manifest.json").read_text())["register"]
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.approve(aborted := cluster.propose("autumn"))
    until("the mark", lambda: cluster.run("issuer", "paper", "7", "--manifest", "../autumn/manifest.json", cwd="annual").code == 0)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    cluster.change_bodies("other", "annual", open="in 6h", cutoff="in 7h")
    cluster.stop("n3")
    names = list(cluster.running)
    for name in () if CONTROL else ("n1", "n2"):
        for id in first, aborted, register:
            cluster.ok("retire", name, "--round", id, "--remove", "--unfinished", say="yes\n")
        until("the board to stop", lambda name=name: not cluster.get(name, f"/registers/{register[:16]}/v1/status"))
    cluster.edit("autumn", "../federation", "../federation-2")
    cluster.later("again", "annual", "federation-2", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.edit("again", "The again vote", "The autumn vote")
    for folder, *flags in ["autumn"], ["autumn", "--replaces", aborted], ["again", "--replaces", aborted], ["again"]:
        said = cluster.run("propose", *flags, cwd=folder, say="yes\nyes\n")
        print(folder, flags[:1], "exits", said.code, said.err[-400:] if said.code else [it for it in said.text.splitlines() if "WARNING" in it])
        if said.code == 0:
            break
    cluster.approve(rerun := cluster.round_of(folder), names)
    until("the rerun to start", lambda: cluster.get("n0", cluster.path(folder) + "/v1/key"), 40)
    cluster.skip(4500)
    until("a ballot", lambda: cluster.vote(folder, links["1"], "--round", rerun).code == 0, 30)
    promise(cluster.vote(folder, links["7"], "--round", rerun).code != 0, "a member who holds a paper ballot votes online too")
