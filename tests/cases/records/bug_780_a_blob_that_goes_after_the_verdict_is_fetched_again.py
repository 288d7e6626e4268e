"""A node starts, and finds its copy of a finished round whole. A blob then goes, as when a late reading sets it aside.

Nobody reads the round, so only the node's own second look can notice.
"""

import time

from rig import promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    round, _ = cluster.hold("vote")
    cluster.ok("finish", cwd="vote")
    cluster.await_retirement(round)
    data = cluster.dir / "n0/rounds" / round / "data"
    until("the verdict", (data / "verdict.json").exists)
    until("the checkpoint", lambda: list(cluster.dir.glob(f"n0/registers/*/data/chains/{round}")))
    cluster.await_readiness()
    cluster.stop("n0")
    cluster.start("n0")
    until("n0 to list the round", lambda: round.encode() in cluster.get("n0", "/v1/rounds"))
    cluster.await_readiness()
    # A round that was read at the start stays in memory for ten seconds, and nothing outside shows that.
    time.sleep(15)
    blob = data / "blobs" / next((cluster.dir / "vote/record/blobs").iterdir()).name
    blob.unlink()
    promise(within(80, blob.exists), "the node never gets the blob back")
