"""Every node is restored before the board's first start, and after `approve_by`. In the control that is far off."""

import shutil

from rig import CONTROL, promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.new("vote", open="in 30m", more="" if CONTROL else 'approve_by = "in 0s"')
    round = cluster.propose("vote")
    for name in cluster.names:
        until(f"{name} to hold the proposal", (cluster.dir / name / "rounds" / round / "manifest.json").exists)
    for name in cluster.names:
        cluster.stop(name)
    cluster.approve(round)
    for name in cluster.names:
        shutil.rmtree(cluster.dir / name)
        for what in "identity", round:
            said = cluster.restore(name, what)
            assert said.code == 0, said
        cluster.start(name)
    assert not any(cluster.status(name, "vote") for name in cluster.names)

    promise(cluster.propose("vote") == round, "proposing again makes another round than the one that the bodies approved")

    def all_run():
        return all(cluster.status(name, "vote").get("caught_up") for name in cluster.names)

    promise(within(30, all_run), "the round does not start, though the organiser has proposed it again")
