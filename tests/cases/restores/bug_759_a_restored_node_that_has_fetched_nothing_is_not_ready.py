"""A server is restored with the backup of an open vote, behind a firewall that blocks its calls to the port for proposals.

It runs neither the round nor the board, so it must not be ready. The control has no firewall.
"""

import shutil
import subprocess
import time

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

FIREWALL = """add table ip new; add chain ip new out { type filter hook output priority 0; };
add rule ip new out tcp dport { 20004, 20007, 20010, 20013 } tcp flags == syn drop"""

with Bodies() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["1"], links["2"]])
    cluster.stop("n0")
    shutil.rmtree(cluster.dir / "n0")
    assert cluster.restore("n0", round).code == 0
    if not CONTROL:
        subprocess.run(["nft", FIREWALL], check=True)
    cluster.start("n0")
    time.sleep(30)
    status, readiness = cluster.status("n0", "vote"), cluster.ask("n0", "/readyz")
    print(readiness, [line for line in cluster.get("n0", "/metrics").decode().splitlines() if line[0] != "#"][:6])
    promise(status.get("caught_up") or readiness[0] != 200, "after 30 s the node does not run its open vote, and says that it is ready")
