"""Four servers' disks fill just before the close. The operators make room 68 s later, which is over three closing periods
before the allowance of 90 s ends. With `--control` the same servers are killed for the same time instead."""

import json

from rig import CONTROL, promise
from rig.strangers import wait_until
from rig.stress import Federation

FULL, OUTAGE_S, ALLOWANCE_S = range(4), 68, 90

nodes = Federation("-n 600 --window-s 10 --steady --tidy", settings={"auto_extend_s": ALLOWANCE_S})
for number in FULL:
    nodes.give_own_disk(number)
nodes.start_the_rest()
nodes.play()
begins = nodes.close - 4
assert begins + OUTAGE_S < nodes.cutoff + ALLOWANCE_S - 3 * (nodes.cutoff - nodes.close)
wait_until(begins)
for number in FULL:
    nodes.kill(number) if CONTROL else nodes.fill(number)
wait_until(begins + OUTAGE_S)
for number in FULL:
    nodes.start(number) if CONTROL else nodes.resize(number, "1g")
nodes.clients.wait(timeout=180)

print(*(line[:125] for line in nodes.log(0).splitlines() if "starts again" in line or "Sealed" in line), sep="\n")
print(f"The cutoff moved by {nodes.status(8)['cutoff_ms'] / 1000 - nodes.cutoff:.0f} s.")
history = [json.loads(line) for line in (nodes.out / "history.jsonl").open()]
timely = [line for line in history if line["sent_ms"] <= nodes.round["window_s"] * 1000]
assert timely
lost = sum(line["outcome"] != "receipt" for line in timely)
promise(lost == 0, f"{lost} of {len(timely)} ballots that were cast by the close were lost, though the outage ended in time")
