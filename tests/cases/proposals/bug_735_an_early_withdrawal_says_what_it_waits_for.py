"""A candidate withdraws from an approved round before the register's first "Approve by"."""

import subprocess

from rig import promise, until
from rig.cluster import Cluster

ELECTION = '[[question]]\ntitle = "Chair"\noptions = ["Ann", "Bo", "Cy"]\nseats = 1'

with Cluster() as cluster, open(cluster.dir / "said", "w") as out:
    cluster.open_round("vote", open="in 40m", more='approve_by = "in 30m"', tail=ELECTION)
    command = subprocess.Popen([cluster.parmix, "withdraw", "Bo", "--yes"], cwd=cluster.dir / "vote", stdout=out, stderr=out)
    until("the first try to fail", lambda: "keeps trying" in (cluster.dir / "said").read_text())
    promise("Approve by" in (cluster.dir / "said").read_text(), "the command keeps trying, and does not say why")
    cluster.skip(1900)
    promise(command.wait(timeout=120) == 0, "the command gave up, and the candidate stays")
