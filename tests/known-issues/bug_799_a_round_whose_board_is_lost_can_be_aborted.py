"""Three of five nodes lose their disks in intake, which stops the board for good. A majority of the servers asks to abort.

In the control only one disk is lost.
"""

import shutil
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster, ThreadPoolExecutor() as pool:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    lost = cluster.names[4 if CONTROL else 2 :]
    for name in lost:
        cluster.stop(name)
        shutil.rmtree(cluster.dir / name)
    for name in lost:
        assert cluster.restore(name, round).code == 0
        cluster.start(name)
    until("every node to run the round", lambda: all(cluster.status(name, "vote") for name in cluster.names))
    print(*pool.map(lambda name: cluster.run("abort", name, "--round", round, "--reason", "The board is lost."), cluster.names[:3]))
    promise(within(5, lambda: cluster.stage("vote") == "aborted"), "a ballot has a receipt, and its round neither a result nor an abort")
