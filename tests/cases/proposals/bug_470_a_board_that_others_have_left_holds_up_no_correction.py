"""A board lists a proposal, and then loses its quorum, since a body has left it. The vote moves to a new register."""

from rig import promise, until
from rig.life import Life

with Life() as cluster:
    cluster.new("first", open="in 1h", cutoff="in 2h")
    first, register = cluster.propose("first"), cluster.register("first")
    for name in cluster.names:
        cluster.await_proposal(name, first)
    # Any other node would join the board once that has a block.
    for id in first, register:
        cluster.ok("retire", "n3", "--round", id, "--remove")
    cluster.approve(first, ["n0", "n1", "n4"])
    cluster.ok("approve", "n2", "--round", register, say="yes\n")
    for name in "n1", "n2":
        cluster.await_standing(register, first, "proposed", name=name)
    for id in first, register:
        cluster.ok("retire", "n0", "--round", id, "--remove", "--unfinished")
    until("n0 to leave the board", lambda: not cluster.board(register, "n0"))
    cluster.new("right", open="in 1h", cutoff="in 2h")
    said = cluster.run("propose", "--replaces", first, cwd="right", say="yes\n")
    promise(said.code == 0, f"the correction cannot be proposed: {said}")
    right = cluster.propose("right")
    for name in cluster.names:
        cluster.await_proposal(name, right)
        said = cluster.run("approve", name, "--round", right, say="yes\n")
        promise(said.code == 0, f"{name} cannot approve the correction: {said}")
