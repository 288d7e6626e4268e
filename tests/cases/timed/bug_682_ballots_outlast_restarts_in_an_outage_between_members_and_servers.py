"""As tests/cases/closing/bug_682, but the outage lasts until a minute after the cutoff, and every server restarts in it. In the control none does."""
import subprocess

from rig import CONTROL, promise
from rig.strangers import Rehearsal, wait_until

restarts = [{"after": "close", "at_ms": 6000, "server": server, "do": "kill", "for_ms": 1000} for server in range(9)]
run = Rehearsal("-n 300 --window-s 10 --steady --tidy --browsers --think-s 6 --auto-extend-s 1800",
                faults=[] if CONTROL else restarts, flags="--no-mirror --crowded")
ports = ", ".join(str(node.ports["http"]) for node in run.nodes)
rules = f"table ip outage {{ chain in {{ type filter hook input priority 0; ip saddr != 127.0.0.1 tcp dport {{ {ports} }} drop; }}; }}\n"
wait_until(run.cutoff - 13)
subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
wait_until(run.cutoff + 60)
subprocess.run(["nft", "delete", "table", "ip", "outage"], check=True)
summary = run.finish()
early, lost = run.lost()
print(f"The final cutoff was {summary['cutoff_ms']} ms after the opening.", summary["requests"])
promise(lost == 0, f"{lost} of {early} ballots that were cast by the close were not counted")
