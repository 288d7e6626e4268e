"""A flood of handshakes, with no credential, from the twenty addresses that members share. Three servers have one core for their ports,
first alone, and then with nginx in front, on the other cores."""

import os

from rig import promise
from rig.strangers import Rehearsal

flood = {"after": "open", "at_ms": 8000, "for_ms": 40_000, "do": "flood", "as": "handshakes", "among_members": True, "addresses": 20}
shape = "-n 4500 --window-s 45 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 4 --give-up-s 120"
for workers in [0, 4]:
    run = Rehearsal(f"{shape} --front-workers {workers}", [flood], f"--no-mirror --port-core {max(os.sched_getaffinity(0))}")
    run.finish()
    early, lost = run.lost()
    assert early == 4500, early
    promise(lost == 0, f"with {workers} workers in front, {lost} ballots that were cast by the close have no receipt")
