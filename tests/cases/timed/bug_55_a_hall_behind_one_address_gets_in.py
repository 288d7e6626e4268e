"""3,000 browsers behind one address open their pages and vote in the ten seconds before the close."""

import json

from rig import promise
from rig.strangers import Rehearsal

shape = "-n 3000 --window-s 10 --closing-s 5 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 4 --auto-extend-s 60"
for workers in [0, 1]:
    run = Rehearsal(f"{shape} --shared-addresses 1 --shared-share 1 --front-workers {workers}")
    summary = run.finish()
    receipts = sum(json.loads(line)["outcome"] == "receipt" for line in (run.out / "history.jsonl").open())
    promise(receipts == 3000, f"with {workers} workers in front, {3000 - receipts} ballots have no receipt")
    promise(summary["cutoff_ms"] == 15_000, f"with {workers} workers in front, the hall moved the cutoff")
