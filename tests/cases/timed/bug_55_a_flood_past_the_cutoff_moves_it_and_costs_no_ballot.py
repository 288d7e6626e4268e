"""A flood from the addresses that members share lasts until 5 s after the cutoff. The ports have one core, and no front."""

import json
import os

from rig import promise
from rig.strangers import Rehearsal

flood = {"after": "open", "at_ms": 8000, "for_ms": 52_000, "do": "flood", "as": "handshakes", "among_members": True, "addresses": 20}
shape = "-n 4500 --window-s 45 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 4 --give-up-s 120 --auto-extend-s 120"
run = Rehearsal(shape, [flood], f"--no-mirror --port-core {max(os.sched_getaffinity(0))}")
summary = run.finish()
receipts = sum(json.loads(line)["outcome"] == "receipt" for line in (run.out / "history.jsonl").open())
promise(receipts == 4500, f"{4500 - receipts} ballots that were cast by the close have no receipt")
promise(summary["cutoff_ms"] > 60_000, "the board was sealed while the servers turned callers away")
