"""The cutoff is extended. One node's file rounds/ID/journal/extensions then loses its last byte. The control damages nothing."""

import time

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies, utc

with Bodies() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE + 'latest_cutoff = "in 3h"')
    for name in "n0", "n1", "n2":
        cluster.run("extend", name, "--round", round, "--until", utc(cluster.times("vote")["cutoff_ms"] + 600_000))
    time.sleep(2)
    cluster.stop("n0")
    note = cluster.dir / "n0/rounds" / round / "journal/extensions"
    note.write_bytes(note.read_bytes()[: None if CONTROL else -1])
    cluster.start("n0")
    runs = within(20, lambda: cluster.status("n0", "vote").get("ready"))
    print(cluster.log("n0").splitlines()[-1])
    promise(runs or "extensions" in cluster.log("n0"), "the register never starts, and the log blames a full disk")
