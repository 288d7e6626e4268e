"""The cutoff is extended. One node's note of that then loses its last byte. The control damages nothing."""

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies, utc

with Bodies() as cluster:
    round, _ = cluster.open_round("vote", more=AT_ONCE + 'latest_cutoff = "in 3h"')
    planned_ms = cluster.times("vote")["cutoff_ms"]
    for name in "n0", "n1", "n2":
        cluster.run("extend", name, "--round", round, "--until", utc(planned_ms + 600_000))
    note = cluster.dir / "n0/rounds" / round / "journal/extensions"
    until("the extension", lambda: cluster.status("n0", "vote").get("cutoff_ms", 0) > planned_ms and note.exists())
    cluster.stop("n0")
    note.write_bytes(note.read_bytes()[: None if CONTROL else -1])
    cluster.start("n0")
    promise(within(15, lambda: cluster.status("n0", "vote").get("ready")), "the register stays stopped, though every peer has the extension")
