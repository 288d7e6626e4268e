"""As the case of three minutes in closing/, but the nodes are paused for 20 s, from 112 s into the outage.
In the control the same pause comes 60 s into it."""
import os
import signal
import subprocess
import time
from pathlib import Path

from rig import CONTROL, promise, threads
from rig.strangers import Rehearsal, wait_until

run = Rehearsal("-n 300 --window-s 10 --steady --tidy --browsers --think-s 6 --auto-extend-s 1800", flags="--no-mirror --crowded")
ports = ", ".join(str(node.ports["http"]) for node in run.nodes)
rules = f"table ip outage {{ chain in {{ type filter hook input priority 0; ip saddr != 127.0.0.1 tcp dport {{ {ports} }} drop; }}; }}\n"
wait_until(run.cutoff - 13)
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
nodes = [int(it.parent.name) for it in Path("/proc").glob("[0-9]*/cmdline") if bytes(run.out / "nodes") in threads.read(it)]
last, pause_at = None, time.time() + (60 if CONTROL else 112)
while time.time() < run.cutoff + 287:
    if pause_at and time.time() >= pause_at:
        for sign, seconds in (signal.SIGSTOP, 20), (signal.SIGCONT, 0):
            for node in nodes:
                os.kill(node, sign)
            time.sleep(seconds)
        pause_at = None
    status = run.nodes[0].status()
    if last != (last := (status["phase"], status["cutoff_ms"] / 1000 - run.cutoff)):
        print(f"{time.time() - run.cutoff:.0f} s after the first cutoff:", last)
    if status["phase"] != "intake":
        break
    time.sleep(1)
subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
summary = run.finish()
early, lost = run.lost()
print(f"The final cutoff was {summary['cutoff_ms']} ms after the opening.", summary["requests"])
promise(lost == 0, f"{lost} of {early} ballots that were cast by the close were not counted")
