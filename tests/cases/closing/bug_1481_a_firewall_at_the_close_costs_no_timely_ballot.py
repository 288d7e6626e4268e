"""The nodes end TLS themselves. From 6 s before the close until 10 s after the cutoff a firewall refuses callers of their public ports.

A member casts before the close, and keeps trying. In the control there is no firewall.
"""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.certified import WithTls
from rig.cluster import FIRST_PORT
from rig.operator import AT_ONCE
from rig.strangers import wait_until

PORTS = ", ".join(str(FIRST_PORT + 3 * number + 2) for number in range(5))
WALL = f"table ip wall {{ chain in {{ type filter hook input priority 0; tcp dport {{ {PORTS} }} reject with tcp reset; }}; }}\n"

with WithTls() as cluster, ThreadPoolExecutor() as pool:
    _, links = cluster.open_round("annual", cutoff="in 50s", more=AT_ONCE + 'auto_extend = "10m"\nclosing_period = "10s"\nlatest_cutoff = "in 1h"')
    close, cutoff = (cluster.times("annual")[it] / 1000 for it in ("close_ms", "cutoff_ms"))
    cluster.cast("annual", [links["1"], links["2"]])
    wait_until(close - 6)
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input=WALL, text=True, check=True)
    assert time.time() < close - 2, "the set-up was too slow"
    member = pool.submit(cluster.vote, "annual", links["3"])
    wait_until(cutoff + 10)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    said = member.result()
    promise(said.code == 0, f"a ballot that was cast before the close is lost: {said}")
