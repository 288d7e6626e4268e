"""`finish` on a link that gives each of its downloads under 50 kB/s.

At full size that is any link under 3 to 5 Mbit/s. Here the blobs are fewer and smaller, and the link is slower to match.
"""

import subprocess

from rig import promise
from rig.links import Relayed

RATE = 100_000

with Relayed() as cluster:
    _, links = cluster.open_round("vote", members=1200, more="comment_bytes = 600\nbatches = 1")
    cluster.cast("vote", links.values())
    cluster.close("vote")
    cluster.ok("fetch", "whole", cwd="vote")
    size = sum(it.stat().st_size for it in (cluster.dir / "vote" / "whole").rglob("*"))
    cluster.down.bytes_per_s, allowed = RATE, 3 * size // RATE
    try:
        said = subprocess.run([cluster.parmix, "finish"], cwd=cluster.dir / "vote", timeout=allowed)
        promise(said.returncode == 0, f"finish exits with {said.returncode}")
    except subprocess.TimeoutExpired:
        promise(False, f"finish has not ended after {allowed} s, which is time for the record three times over")
