"""A vote is held, while its correction waits on a new register. Two servers' public ports then say that it was not."""

from rig import promise
from rig.life import Life

with Life() as cluster:
    first, links = cluster.open_round("vote", members=3)
    register = cluster.register("vote")
    for name in "n1", "n2", "n3":
        cluster.stop(name)
    cluster.new("again", members=4, open="in 2h", cutoff="in 3h")
    second = cluster.propose("again", "--replaces", first)
    for name in "n1", "n2", "n3":
        cluster.start(name)
    cluster.cast("vote", links.values())
    cluster.close("vote")
    cluster.await_standing(register, first, "retired", name="n0")
    board = cluster.board(register, "n0")
    for node in 1, 2:
        cluster.lie(f"n{node}", lambda path, node=node: board | {"node": node} if path.endswith(f"{register[:16]}/v1/status") else None)
    for name in list(cluster.running):
        cluster.stop(name)
    for standing in "aborted", "withdrawn":
        board["rounds"][0]["standing"] = standing
        said = cluster.run("approve", "n0", "--round", second, say="yes\n")
        promise(said.code != 0 and "nothing was approved" in said.text, f"an unsigned {standing!r} lets a vote be held again: {said}")
