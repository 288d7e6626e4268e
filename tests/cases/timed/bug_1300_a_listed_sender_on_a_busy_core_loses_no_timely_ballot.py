"""A listed sender hands the library 30,000 ballots before the close. The allowance is on, and the nodes have their own cores.

The sender shares one core with some busy programs, and the nodes stand still for 2 s at the opening. The control has neither.
The closing period is 4 s. It needs four cores.
"""

import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from rig import CONTROL, program, promise, until

SETTINGS = {"BALLOTS": 30000, "WINDOW_S": 6, "CLOSING_S": 4, "BUSY": 5, "PAUSE_S": 2, "LAST_MS": 500, "LEAD_S": 20}
BALLOTS, WINDOW_S, CLOSING_S, BUSY, PAUSE_S, LAST_MS, LEAD_S = (int(os.environ.get(*it)) for it in SETTINGS.items())
folder, lab = Path(tempfile.mkdtemp()), program("parmix-lab")
own_core, *others = map(str, sorted(os.sched_getaffinity(0)))
shape = f"-n {BALLOTS} --window-s {WINDOW_S} --closing-s {CLOSING_S} --auto-extend-s 5400 --last-ms {LAST_MS} --comment-bytes 0 --known 0 --tidy --steady"
subprocess.run([lab, "workload", "vote", *shape.split()], cwd=folder, check=True, capture_output=True)
opens = int(time.time()) + LEAD_S
rehearse = [lab, "rehearse", "vote", "--out", "run"]
subprocess.run(
    [*rehearse, "--prepare", "--hosts", "127.0.0.1", "--seed", "case", "--open-at", str(opens), "--no-mirror"], cwd=folder, check=True, capture_output=True
)
nodes = [
    subprocess.Popen(["taskset", "-c", ",".join(others), program("parmix"), "serve", node], stderr=open(folder / f"{node.name}.log", "w"))
    for node in sorted((folder / "run/nodes").iterdir())
]
sender = subprocess.Popen([*rehearse, "--attach", "--no-receipts", "--no-auditor"], cwd=folder)
time.sleep(opens - 0.5 - time.time())
subprocess.run(["taskset", "-a", "-p", "-c", own_core, str(sender.pid)], check=True, capture_output=True)
busy = [subprocess.Popen(["taskset", "-c", own_core, "sh", "-c", "while :; do :; done"]) for _ in range(0 if CONTROL else BUSY)]
if PAUSE_S and not CONTROL:
    [node.send_signal(19) for node in nodes]
    time.sleep(PAUSE_S)
    [node.send_signal(18) for node in nodes]


def history():
    assert sender.poll() is None or (folder / "run/history.jsonl").exists()
    text = (folder / "run/history.jsonl").read_text() if (folder / "run/history.jsonl").exists() else ""
    return text.count("\n") == BALLOTS and [json.loads(line) for line in text.splitlines()]


requests = until("every answer", history, 240, 1)
status = Path(f"/proc/{sender.pid}/status").read_text()
for process in [sender, *nodes, *busy]:
    process.kill()
    process.wait()
log = (folder / "0.log").read_text()
print(*(line[11:200] for line in log.splitlines() if any(it in line for it in ("closing:", "Intake", "Sealed", "turning away"))), sep="\n")
print("the sender's", *(line for line in status.splitlines() if "VmHWM" in line))
timely = [it for it in requests if it["sent_ms"] <= 1000 * WINDOW_S]
lost = [it for it in timely if it["outcome"] != "receipt"]
print(len(timely), "were handed to the library by the close, and the last answer came", max(it["done_ms"] for it in requests) // 1000 - WINDOW_S, "s after it")
print(
    sum(it["outcome"] == "receipt" for it in requests),
    "have a receipt; reasons of the others:",
    {it.get("reason") for it in requests if it["outcome"] != "receipt"},
)
shutil.rmtree(folder)
earliest = 1000 * WINDOW_S - min((it["sent_ms"] for it in lost), default=0)
promise(not lost, f"{len(lost)} of them were lost, the earliest handed over {earliest:.0f} ms before the close")
