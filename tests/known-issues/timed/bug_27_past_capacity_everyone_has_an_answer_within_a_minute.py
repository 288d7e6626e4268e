"""Browsers come far faster than the ports' one core can take them, until a fixed cutoff. Those left out are owed a refusal."""

import json
import os

from rig import promise
from rig.strangers import Rehearsal

shape = "-n 33000 --window-s 15 --last-ms 0 --steady --tidy --browsers --think-s 2 --give-up-s 300"
run = Rehearsal(shape, flags=f"--no-mirror --port-core {max(os.sched_getaffinity(0))}")
summary = run.finish()
assert "open a connection" not in str(summary["generator"]["void"]), "the browsers need more cores, each with its own files"
history = [json.loads(line) for line in (run.out / "history.jsonl").open()]
late = sum(line["outcome"] == "unknown" or line["done_ms"] - line["sent_ms"] > 60_000 for line in history)
promise(late == 0, f"{late} of {len(history)} members had no answer within a minute")
