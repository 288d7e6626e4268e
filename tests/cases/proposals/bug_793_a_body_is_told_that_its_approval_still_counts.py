"""A body approves a later vote, and removes it. Two more approve it."""

from rig import promise, until
from rig.life import Life

with Life() as cluster:
    cluster.open_round("annual")
    register = cluster.register("annual")
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    cluster.approve(round := cluster.propose("autumn"), ["n0"])
    until("the approval", lambda: any(it["id"] == round and it["approvals"] for it in cluster.board(register)["rounds"]))
    said = cluster.ok("retire", "n0", "--round", round, "--unfinished", "--remove")
    cluster.approve(round, ["n1", "n2"])
    cluster.await_standing(register, round, "approved")
    promise("STILL COUNTS" in said.out, f"the round has started on an approval that seemed to be taken back: {said}")
