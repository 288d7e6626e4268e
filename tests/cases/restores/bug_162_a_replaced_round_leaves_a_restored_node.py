"""A machine is lost, and the vote is corrected. The node is restored from the old round's backup, and approves the correction."""

import shutil

from rig import promise, until, within
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.new("vote", open="in 1h", cutoff="in 2h")
    first = cluster.propose("vote")
    cluster.approve(first)
    cluster.stop("n4")
    shutil.rmtree(cluster.dir / "n4")

    plan = cluster.dir / "vote/round.toml"
    plan.write_text(plan.read_text().replace("Annual vote", "Corrected vote"))
    correction = cluster.propose("vote")
    cluster.approve(correction, cluster.names[:4])
    for name in cluster.names[:4]:
        until(f"{name} to retire the old round", (cluster.dir / name / "rounds" / first / "key-retired").exists)
        cluster.ok("retire", name, "--round", first, "--remove")

    said = cluster.restore("n4", first)
    assert said.code == 0, said
    cluster.start("n4")
    cluster.approve(correction, ["n4"])
    promise(within(120, (cluster.dir / "n4/rounds" / first / "key-retired").exists), "the replaced round stays on the node")
    promise(within(120, lambda: cluster.get("n4", "/readyz")), "the restored node does not become ready")
    promise(within(30, lambda: first.encode() not in cluster.get("n4", "/v1/rounds")), "the restored node lists the replaced round")
    promise(correction.encode() in cluster.get("n4", "/v1/rounds"), "the restored node does not list the correction")
