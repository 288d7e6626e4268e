"""A flood of handshakes from the twenty addresses that members share, and no fault. The bound on receipts exempts no flood.
Each server has nginx in front, off the core of the ports."""

import json

from rig import promise
from rig.strangers import flooded_among_members

run = flooded_among_members("--front-workers 4")
history = map(json.loads, (run.out / "history.jsonl").open())
waits = sorted(line["done_ms"] - line["sent_ms"] for line in history if line["outcome"] == "receipt")
p99 = waits[len(waits) * 99 // 100]
promise(p99 < 1000 and waits[-1] < 2000, f"receipts took {p99:.0f} ms at p99, and {waits[-1]:.0f} at most")
