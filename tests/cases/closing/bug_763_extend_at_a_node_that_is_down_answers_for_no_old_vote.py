"""A node is down from before a later vote is proposed. Its operator asks to extend, and names no round."""

from rig import promise
from rig.operator import Bodies, utc

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.stop("n0")
    until = utc(cluster.times("annual")["cutoff_ms"] + 4 * 3_600_000)
    promise(cluster.run("extend", "n0", "--until", until).code == 3, "the only vote is sealed, and extend does not say so")
    cluster.later("autumn", "annual", cutoff="in 3h")
    cluster.approve(cluster.propose("autumn"), list(cluster.running))
    cluster.await_opening("autumn")
    said = cluster.run("extend", "n0", "--until", until)
    promise(said.code == 4 and "too late" not in said.text, f"a vote is open, and extend says: {said}")
