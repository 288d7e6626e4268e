"""As in bug_840_marks_stand_when_the_old_board_is_gone, but the id after --replaces has one wrong digit.
In the control the old board still answers."""

import json

from rig import CONTROL, promise, until
from rig.console import change
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"
with Bodies() as cluster:
    aborted, _ = cluster.open_round("annual", more=PAPER)
    register = json.loads((cluster.dir / "annual/manifest.json").read_text())["register"]
    change(cluster, "annual", "paper", "7")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    cluster.change_bodies("other", "annual", open="in 6h", cutoff="in 7h")
    cluster.stop("n3")
    for name in () if CONTROL else ("n1", "n2"):
        for id in aborted, register:
            cluster.ok("retire", name, "--round", id, "--remove", "--unfinished")
        until("the board to stop", lambda name=name: not cluster.get(name, f"/registers/{register[:16]}/v1/status"))
    cluster.later("again", "annual", "federation-2", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.edit("again", "The again vote", "Annual vote")
    slip = aborted[:40] + ("0" if aborted[40] != "0" else "1") + aborted[41:]
    said = cluster.run("propose", "--replaces", slip, cwd="again", say="yes\nyes\n")
    promise(said.code == 1 and "--replaces names no round" in said.err, f"an id that no round has is held again: {said}")
    said = cluster.ok("propose", "--replaces", aborted, cwd="again", say="yes\nyes\n")
    promise(CONTROL or "too few servers answer for the register" in said.text, f"nothing says that the old board is silent: {said}")
