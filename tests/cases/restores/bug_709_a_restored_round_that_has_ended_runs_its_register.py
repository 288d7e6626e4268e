"""A node is restored with the backup of an open vote, which ends before the node starts.

For its first ten seconds no new connection reaches a board's port, as behind a new machine's firewall. The control lacks that.
"""

import shutil
import subprocess
import time

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies

FIREWALL = """add table ip new; add chain ip new out { type filter hook output priority 0; };
add rule ip new out tcp dport { 20000, 20003, 20006, 20009, 20012 } tcp flags == syn drop"""

with Bodies() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["1"], links["2"], links["3"]])
    cluster.stop("n0")
    shutil.rmtree(cluster.dir / "n0")
    assert cluster.restore("n0", round).code == 0
    cluster.close("vote")
    cluster.await_retirement(round)

    if not CONTROL:
        subprocess.run(["nft", FIREWALL], check=True)
    cluster.start("n0")
    time.sleep(10)
    if not CONTROL:
        subprocess.run(["nft", "delete table ip new"], check=True)

    is_served = within(30, lambda: cluster.get("n0", cluster.path("vote") + "/v1/result"))
    print(cluster.run("rounds", "n0"), cluster.ask("n0", "/readyz"))
    promise(is_served, "the restored node has withdrawn its approval of the register, and never runs it")
