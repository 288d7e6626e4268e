"""From 3 s before the close, every packet to or from a node is dropped for 105 s. The servers notice that, and extend
the vote. The closing period and `auto_extend` are the defaults. With `--control`, packets are answered by resets instead.
The lab knows of no fault, so it objects to the extension."""

import subprocess

from rig import CONTROL, promise
from rig.strangers import Rehearsal, wait_until

run = Rehearsal("-n 200 --window-s 8 --steady --tidy --browsers --think-s 6 --auto-extend-s 1800", flags="--no-mirror --crowded")
ports = ", ".join(str(port) for node in run.nodes for port in node.ports.values())
fate = "tcp flags & rst == 0 reject with tcp reset" if CONTROL else "drop"
rules = "".join(f"tcp {end} {{ {ports} }} {fate}; " for end in ("dport", "sport"))
table = f"table ip outage {{ chain in {{ type filter hook input priority 0; {rules} }}; }}\n"
wait_until(run.cutoff - 13)
subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
wait_until(run.cutoff - 13 + 105)
subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
summary = run.finish()
early, lost = run.lost()
print(f"The final cutoff was {summary['cutoff_ms']} ms after the opening.", summary["requests"])
promise(lost == 0, f"{lost} of {early} ballots that were cast by the close were lost, with 28 minutes of the allowance left")
