"""A flood of handshakes from the twenty addresses that members share, and no fault. The bound on receipts exempts no flood."""

import json
import os

from rig import promise
from rig.strangers import Rehearsal

flood = {"after": "open", "at_ms": 8000, "for_ms": 40_000, "do": "flood", "as": "handshakes", "among_members": True, "addresses": 20}
shape = "-n 4500 --window-s 45 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 4 --give-up-s 120"
run = Rehearsal(shape, [flood], f"--no-mirror --port-core {max(os.sched_getaffinity(0))}")
run.finish()
history = map(json.loads, (run.out / "history.jsonl").open())
waits = sorted(line["done_ms"] - line["sent_ms"] for line in history if line["outcome"] == "receipt")
p99 = waits[len(waits) * 99 // 100]
promise(p99 < 1000 and waits[-1] < 2000, f"receipts took {p99:.0f} ms at p99, and {waits[-1]:.0f} at most")
