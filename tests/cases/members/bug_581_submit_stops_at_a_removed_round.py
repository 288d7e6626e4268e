"""A vote is aborted an hour before its cutoff, and every node removes it. A member then runs `submit`.
In the control the nodes keep the round."""

from rig import CONTROL, promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    for name in cluster.names[:3]:
        cluster.ok("abort", name, "--round", round, "--reason", "A mistake", say="yes\n")
    until("the abort", lambda: cluster.stage("vote") == "aborted")
    for name in [] if CONTROL else cluster.names:
        until("the removal", lambda name=name: cluster.run("retire", name, "--round", round, "--remove").code == 0)
        until("the round to go", lambda name=name: not cluster.get(name, cluster.path("vote") + "/v1/status"))
    ballot = ["submit", links["2"], "--answer", "Yes", "--manifest", "vote/manifest.json"]
    print(said := cluster.run(*ballot, before=["timeout", "120"]))
    promise(said.code == 5, "submit goes on trying a round that every node has removed")
    print(said := cluster.run(*ballot[:4], "--url", cluster.urls["n0"], "--round", round))
    promise("try again later" not in str(said), "submit tells a member to try a removed round again")
