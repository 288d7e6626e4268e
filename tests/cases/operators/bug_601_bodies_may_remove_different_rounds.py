"""During a meeting's third vote, n1 removes the first, n2 the second and n3 both. Each then starts its node again.

In the control all three remove both.
"""

from rig import CONTROL, promise, until
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress")
    register, held = cluster.register("congress"), []
    for number in 1, 2:
        held.append(cluster.hold("congress", f"Motion {number}", links))
        cluster.ok("chair", "result", cwd="congress/chair")
    third = cluster.call("congress", "Motion 3")
    cluster.await_standing(register, third, "open")
    for name, numbers in ("n1", [1]), ("n2", [2]), ("n3", [1, 2]):
        for number in [1, 2] if CONTROL else numbers:
            round = held[number - 1]
            cluster.await_standing(register, round, "retired", name=name)
            cluster.ok("retire", name, "--round", round, "--record", f"congress/chair/votes/{number}/record", "--remove")
        cluster.stop(name)
        cluster.start(name)
        cluster.await_board(register)
    until("every node to be ready", lambda: all(cluster.get(name, "/readyz") for name in cluster.names), 60)
    closed = cluster.attempt(40, "chair", "close", "--yes", cwd="congress/chair")
    print("close:", closed, "\nresult 1:", str(cluster.attempt(15, "chair", "result", 1, cwd="congress/chair"))[:100])
    promise(closed.code == 0, "with every node ready, the chair cannot close the open vote")
