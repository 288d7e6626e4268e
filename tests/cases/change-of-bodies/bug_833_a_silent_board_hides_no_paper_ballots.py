"""A paper is handed out. A copy of the folder from before the letters corrects the list while no node answers. In the control they do."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change

with Cluster() as cluster:
    cluster.new("vote", open="in 2h", cutoff="in 3h", more='approve_by = "in 0s"\npaper_ballots = 4')
    cluster.approve(cluster.propose("vote"))
    shutil.copytree(cluster.dir / "vote", cluster.dir / "copy")
    cluster.invite("vote")
    change(cluster, "vote", "paper", "3")
    for name in [] if CONTROL else cluster.names:
        cluster.stop(name)
    with open(cluster.dir / "copy/members.csv", "a") as members:
        members.write("11,Member 11\n")
    said = cluster.run("propose", cwd="copy", say="no\n")
    promise("MAY HAVE HANDED OUT PAPER" in said.text, f"nothing warns that a member with a paper gets a working code: {said.text[-400:]}")
