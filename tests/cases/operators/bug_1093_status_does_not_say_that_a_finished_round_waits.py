"""An operator asks their own node, which is still starting, about a vote that has its result. In the control it has started."""

import fcntl
import os

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("annual", more='approve_by = "in 0s"')
    cluster.cast("annual", [links["1"]])
    cluster.close("annual")
    cluster.await_standing(cluster.register("annual"), round, "retired", name="n0")
    cluster.stop("n0")
    if CONTROL:
        cluster.start("n0")
    else:
        fcntl.flock(os.open(next((cluster.dir / "n0").glob("registers/*/journal/**/.hold")), os.O_RDONLY), fcntl.LOCK_EX)
        cluster.start_port("n0")
    said = cluster.run("status", "--url", cluster.urls["n0"], "--round", round)
    promise("waits for approvals" not in said.text, f"a vote with a result is said to wait for approvals: {said}")
