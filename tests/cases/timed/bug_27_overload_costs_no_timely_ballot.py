"""Browsers come far faster than the ports' one core can take them, until the very close. The servers may extend the cutoff for long enough."""

import os

from rig import promise
from rig.strangers import Rehearsal

shape = "-n 22000 --window-s 10 --last-ms 0 --steady --tidy --browsers --think-s 2 --auto-extend-s 600 --give-up-s 300"
run = Rehearsal(shape, flags=f"--no-mirror --port-core {max(os.sched_getaffinity(0))}")
summary = run.finish()
assert "open a connection" not in str(summary["generator"]["void"]), "the browsers need more cores, each with its own files"
early, lost = run.lost()
promise((early, lost) == (22_000, 0), f"{lost} of {early} ballots that were cast by the close have no receipt")
assert summary["cutoff_ms"] > 20_000, "the cutoff did not move, so the ports were not overloaded"
