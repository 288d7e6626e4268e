"""`submit --url` begins while that node is down for five seconds. In the control it is up."""

import threading

from rig import CONTROL, promise
from rig.cluster import Cluster

with Cluster() as cluster:
    _, links = cluster.open_round("vote")
    cluster.cast("vote", [links["2"]])
    back = threading.Timer(5, lambda: CONTROL or cluster.start("n0"))
    CONTROL or cluster.stop("n0")
    back.start()
    print(said := cluster.run("submit", links["1"], "--url", cluster.urls["n0"], "--answer", "Yes"))
    back.join()
    promise(said.code == 0, "submit gave up at once, an hour before the close, and with no --patience")
