"""Three servers are cut off while members review their ballots, so a page that begins at one of them must ask others."""

from rig import promise
from rig.strangers import Rehearsal

faults = [{"after": "open", "at_ms": 5000, "server": server, "do": "cut"} for server in (2, 3, 4)]
run = Rehearsal("-n 2000 --window-s 20 --last-ms 3000 --steady --tidy --browsers --think-s 10 --give-up-s 120", faults)
summary = run.finish()
assert run.process.returncode == 0, "the run broke another promise, or was void"
waits = summary["receipt_ms"]
assert waits["p99"] < 1500 and waits["max"] < 2000, f"receipts missed even the bounds for browsers: {waits}"
promise(waits["p99"] < 1000, f"receipts took {waits['p99']:.0f} ms at p99")
