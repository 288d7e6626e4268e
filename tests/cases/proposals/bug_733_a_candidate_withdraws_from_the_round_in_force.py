"""A correction waits for the bodies when a candidate withdraws. The control proposes none."""

from rig import CONTROL, promise, within
from rig.cluster import Cluster

ELECTION = '[[question]]\ntitle = "Chair"\noptions = ["Ann", "Bo", "Cy"]\nseats = 1'

with Cluster() as cluster:
    cluster.open_round("vote", open="in 30m", more='approve_by = "in 0s"', tail=ELECTION)
    path = cluster.path("vote")
    if not CONTROL:
        cluster.edit("vote", "the agreement", "the new agreement")
        cluster.propose("vote")
    said = cluster.run("withdraw", "Bo", "--yes", cwd="vote", timeout=120)
    promise(said.code == 0, f"the candidate cannot withdraw: {said}")
    promise(within(30, lambda: b'"option":1' in cluster.get("n0", path + "/v1/status")), "the round in force keeps the candidate")
