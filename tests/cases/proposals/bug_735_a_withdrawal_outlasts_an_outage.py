"""Every node is down until `parmix withdraw` has had no answer for as long as one try lasts."""

import subprocess

from rig import promise, until
from rig.cluster import Cluster

ELECTION = '[[question]]\ntitle = "Chair"\noptions = ["Ann", "Bo", "Cy"]\nseats = 1'

with Cluster() as cluster, open(cluster.dir / "said", "w") as out:
    cluster.open_round("vote", tail=ELECTION)
    for name in cluster.names:
        cluster.stop(name)
    command = subprocess.Popen([cluster.parmix, "withdraw", "Bo", "--yes"], cwd=cluster.dir / "vote", stdout=out, stderr=out)
    until("the first try to fail", lambda: "an answer to the withdrawal" in (cluster.dir / "said").read_text())
    for name in cluster.names:
        cluster.start(name)
    promise(command.wait(timeout=120) == 0, "the command gave up, and the candidate stays")
