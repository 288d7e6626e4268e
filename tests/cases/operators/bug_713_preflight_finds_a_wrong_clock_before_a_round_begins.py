"""A machine's clock is a minute behind the other nodes'. Its operator approves a round first, and runs `preflight`.

In the control the other bodies have approved too.
"""

from rig import CONTROL, promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.skip(60)
    cluster.new("vote", open="in 30m")
    cluster.approve(cluster.propose("vote"), cluster.names if CONTROL else ["n0"])
    if CONTROL:
        until("the round to begin", lambda: all(cluster.status(name, "vote") for name in cluster.names))
    said = cluster.run("preflight", "n0")
    clock = [line for line in said.out.splitlines() if line.split()[1] == "clock"]
    promise(any(line.startswith("FAIL") for line in clock), f"every node runs, and preflight exits with {said.code}: {clock}")
