"""The consensus library's lock file cannot be opened at a node's start. The control leaves it alone."""

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.open_round("vote", more=AT_ONCE)
    cluster.stop("n0")
    locks = list((cluster.dir / "n0").rglob(".hold"))
    assert locks, "the library has no such file"
    for lock in [] if CONTROL else locks:
        lock.unlink()
        lock.mkdir()
    cluster.start("n0")
    promise("panicked" not in cluster.log("n0"), f"the node panics: {cluster.log('n0')[-600:]}")
