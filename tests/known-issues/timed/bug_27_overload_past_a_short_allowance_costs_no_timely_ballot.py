"""Browsers come far faster than the ports' one core can take them, and the servers may extend the cutoff by only two seconds."""

import os

from rig import promise
from rig.strangers import Rehearsal

shape = "-n 22000 --window-s 10 --last-ms 0 --steady --tidy --browsers --think-s 2 --give-up-s 300 --closing-s 5"
run = Rehearsal(shape, flags=f"--no-mirror --port-core {max(os.sched_getaffinity(0))}", settings={"auto_extend_s": 2})
summary = run.finish()
assert "open a connection" not in str(summary["generator"]["void"]), "the browsers need more cores, each with its own files"
assert summary["cutoff_ms"] <= 17_000, summary["cutoff_ms"]
early, lost = run.lost()
promise(lost == 0, f"{lost} of {early} ballots that were cast 5 s before the cutoff have no receipt")
