"""A round gets too few approvals, and is retired as the guide says. Days later an auditor reads another round's roll."""

import subprocess
import time

from rig import DAY, promise, within
from rig.cluster import Cluster

# Readers share 32 Mbit/s only while a round is open.
PACED_MBIT_S = 50

with Cluster() as cluster:
    cluster.new("failed")
    failed = cluster.propose("failed")
    cluster.approve(failed, ["n0", "n1"])
    cluster.ok("retire", "n0", "--round", failed, "--unfinished")
    _, links = cluster.open_round("vote", members=10_000)
    cluster.cast("vote", [links["1"]])
    cluster.close("vote", 3 * DAY)

    def mbit_s():
        began, url = time.monotonic(), cluster.urls["n0"] + cluster.path("vote") + "/v1/roll"
        # A node spares callers from its own address.
        curl = ["curl", "-fsS", "--noproxy", "*", "--interface", "127.0.0.2", *[url] * 50]
        read = subprocess.run(curl, capture_output=True, check=True)
        return len(read.stdout) * 8e-6 / (time.monotonic() - began)

    promise(within(10, lambda: mbit_s() > PACED_MBIT_S), "a retired round still counts as open, and holds back every auditor")
