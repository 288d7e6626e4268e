"""Three nodes at a time half fail during intake: they stutter, run slowly, or lose some links. The round has twelve cores."""

import json
import os
from pathlib import Path

from rig import promise
from rig.strangers import Rehearsal

# The promise is for every run, and on a fast machine some runs keep it.
RUNS = 4

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:12])
faults = [json.loads(line) for line in Path(__file__).with_name("half_failures.jsonl").open()]
for _ in range(RUNS):
    waits = Rehearsal("-n 40000 --window-s 90 --steady --tidy", faults).finish()["receipt_ms"]
    promise(waits["p99"] < 1000 and waits["max"] < 2000, f"receipts took {waits['p99']:.0f} ms at p99, and {waits['max']:.0f} ms at most")
