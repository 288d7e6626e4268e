"""Two members cast by the close with a program, which keeps no connection. From the opening until 2 s after the cutoff,
none of their packets reaches a server. The servers miss nobody, as they do behind a proxy."""

import subprocess

from rig import CONTROL, promise
from rig.strangers import Rehearsal, wait_until

run = Rehearsal("-n 2 --window-s 10 --steady --tidy --auto-extend-s 1800", flags="--no-mirror --crowded")
ports = ", ".join(str(node.ports["http"]) for node in run.nodes)
rules = f"table ip outage {{ chain in {{ type filter hook input priority 0; tcp dport {{ {ports} }} drop; }}; }}\n"
if not CONTROL:
    wait_until(run.open)
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    wait_until(run.cutoff + 2)
    subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
summary = run.finish()
early, lost = run.lost()
print(f"The final cutoff was {summary['cutoff_ms']} ms after the opening.", summary["requests"])
promise(lost == 0, f"{lost} of {early} ballots that were cast by the close were not counted")
