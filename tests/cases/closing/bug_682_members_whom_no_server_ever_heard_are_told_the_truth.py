"""Two members cast by the close with a program. From the opening until 2 s after the cutoff, none of their packets reaches
a server. To the servers they are like members who abstain, which is a stated limit. They must learn that they did not vote."""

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
requests, inputs = summary["requests"], summary["inputs"]
promise((requests["receipt"], requests["refused"]) == (inputs, 2 - inputs), f"{inputs} ballots were counted, and members were told {requests}")
