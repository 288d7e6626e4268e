"""Every node is restored from its backups before the opening. No backup holds the manifest, so only the organiser can bring it."""

import shutil

from rig import promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.new("vote", open="in 30m")
    round = cluster.propose("vote")
    for name in cluster.names:
        until(f"{name} to hold the proposal", (cluster.dir / name / "rounds" / round / "manifest.json").exists)
    for name in cluster.names:
        cluster.stop(name)
    cluster.approve(round)
    for name in cluster.names:
        shutil.rmtree(cluster.dir / name)
        (cluster.dir / f"{name}.log").unlink()
        for what in "identity", round:
            said = cluster.restore(name, what)
            assert said.code == 0, said
        cluster.start(name)
    runs_or_explains = lambda: cluster.status("n0", "vote") or "parmix propose" in cluster.log("n0")
    promise(within(45, runs_or_explains), "the round does not start, and the log does not say that the organiser must propose it again")
