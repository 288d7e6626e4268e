"""A proposal is withdrawn before its board has approved it, and its correction has a new register.

The first approval of the correction posts the withdrawal, and two bodies then remove the old register. The witness has seen
the withdrawal, and approves next. In the control it is the first.
"""

from rig import CONTROL, promise, until
from rig.life import Life

with Life() as cluster:
    cluster.new("vote", open="in 1h", cutoff="in 2h")
    first, register = cluster.propose("vote"), cluster.register("vote")
    cluster.approve(first, ["n1", "n2", "n4"])
    until("n3 to approve the register alone", lambda: cluster.run("approve", "n3", "--round", register, say="yes\n").code == 0)
    until("the proposal", lambda: cluster.standing(register, first, "n4") == "proposed")
    cluster.new("again", members=11, open="in 1h", cutoff="in 2h")
    correction = cluster.propose("again", "--replaces", first)
    if not CONTROL:
        cluster.approve(correction, ["n0"])
        until("n4 to see the withdrawal", (cluster.dir / "n4/rounds" / first / "key-retired").exists)
        for name in "n1", "n2":
            for id in first, register:
                cluster.ok("retire", name, "--round", id, "--remove", "--unfinished")
        until("two servers to leave the old board", lambda: not any(cluster.board(register, name) for name in ("n1", "n2")))
    cluster.await_proposal("n4", correction)
    said = cluster.run("approve", "n4", "--round", correction, say="yes\n")
    promise(said.code == 0, f"a body whose own node saw the withdrawal is refused: {said}")
