"""An operator gives up while their node is starting: its folder is locked, and it serves no round until the others show the notice."""

import fcntl
import os
from concurrent.futures import ThreadPoolExecutor

from rig import promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster, ThreadPoolExecutor() as pool:
    round, _ = cluster.open_round("vote")
    cluster.stop("n0")
    fcntl.flock(lock := os.open(cluster.dir / "n0", os.O_RDONLY), fcntl.LOCK_EX)
    command = pool.submit(cluster.ok, "give-up", "n0", "--round", round, "--reason", "Two machines burnt.")
    until("the others to show the notice", lambda: cluster.status("n1", "vote").get("gave_up"))
    os.close(lock)
    cluster.start("n0")
    command.result()
    promise(within(10, lambda: cluster.status("n0", "vote").get("gave_up")), "only the other nodes keep the notice")
