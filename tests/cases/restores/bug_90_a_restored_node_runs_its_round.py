"""After a change of federation and a lost disk, the operator restores the first identity backup, and then the live round's."""

import shutil
import sys

from rig import promise, within
from rig.cluster import Cluster

with Cluster() as cluster:
    copy, first_key = cluster.papers["n0", "identity"]
    first = shutil.copy(copy, cluster.dir / "first.backup")
    federation = cluster.make_federation("second", cluster.names[:4], cluster.names[4:])
    for name in cluster.names:
        cluster.stop(name)
        cluster.join(name, "second", federation)
        cluster.start(name)
    round, _ = cluster.open_round("vote", more='federation = "../second"')
    cluster.stop("n0")
    shutil.rmtree(cluster.dir / "n0")
    cluster.ok("restore", "n0", first, say=first_key + "\n")
    said = cluster.restore("n0", round)
    if said.code:
        assert "federation" in said.err, said
        sys.exit(0)
    cluster.start("n0")
    is_running = within(30, lambda: cluster.status("n0", "vote"))
    assert is_running or (cluster.dir / "n0/federation.json").read_bytes() != (cluster.dir / "second/federation.json").read_bytes()
    promise(is_running, "both backups were restored, and the node never runs the round")
