"""From 3 s before the close until 2 s after the cutoff, no member's packet reaches a server. The nodes reach each
other all the time. The closing period and `auto_extend` are the defaults."""

import subprocess

from rig import CONTROL, promise
from rig.strangers import Rehearsal, wait_until

run = Rehearsal("-n 300 --window-s 10 --steady --tidy --browsers --think-s 6 --auto-extend-s 1800", flags="--no-mirror --crowded")
ports = ", ".join(str(node.ports["http"]) for node in run.nodes)
rules = f"table ip outage {{ chain in {{ type filter hook input priority 0; ip saddr != 127.0.0.1 tcp dport {{ {ports} }} drop; }}; }}\n"
if not CONTROL:
    wait_until(run.cutoff - 13)
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    wait_until(run.cutoff + 2)
    subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
summary = run.finish()
early, lost = run.lost()
print(f"The final cutoff was {summary['cutoff_ms']} ms after the opening.", summary["requests"])
promise(lost == 0, f"{lost} of {early} ballots that were cast by the close were not counted, after an outage of 15 s")
