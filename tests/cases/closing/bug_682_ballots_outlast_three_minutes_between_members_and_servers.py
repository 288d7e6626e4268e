"""As tests/cases/closing/bug_682, but the outage lasts up to five minutes, of an allowance of thirty. The control's lasts 15 s."""
import subprocess
import time

from rig import CONTROL, promise
from rig.strangers import Rehearsal, wait_until

run = Rehearsal("-n 300 --window-s 10 --steady --tidy --browsers --think-s 6 --auto-extend-s 1800", flags="--no-mirror --crowded")
ports = ", ".join(str(node.ports["http"]) for node in run.nodes)
rules = f"table ip outage {{ chain in {{ type filter hook input priority 0; ip saddr != 127.0.0.1 tcp dport {{ {ports} }} drop; }}; }}\n"
wait_until(run.cutoff - 13)
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
last = None
while time.time() < run.cutoff + (2 if CONTROL else 287):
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
