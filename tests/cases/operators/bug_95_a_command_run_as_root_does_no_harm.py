"""n0 runs as the user nobody, and root approves a round in its folder. After the round, n0's own user removes it."""

import os
import shutil
import subprocess

from rig import NOBODY, need_another_user, promise
from rig.cluster import Cluster

need_another_user()
os.umask(0o022)
with Cluster() as cluster:
    cluster.stop("n0")
    for folder in cluster.dir, cluster.dir.parent:
        folder.chmod(0o755)
    cluster.parmix = shutil.copy(cluster.parmix, cluster.dir)
    subprocess.run(["chown", "-R", "65534:65534", cluster.dir / "n0"], check=True)
    cluster.start("n0", before=NOBODY)
    cluster.new("vote")
    round = cluster.propose("vote")
    if cluster.run("approve", "n0", say="yes\n").code != 0:
        cluster.ok("approve", "n0", say="yes\n", before=NOBODY)
    cluster.approve(round, cluster.names[1:])
    cluster.cast("vote", [cluster.invite("vote")["1"]])
    cluster.close("vote")
    said = cluster.run("retire", "n0", "--round", round, "--unfinished", "--remove", before=NOBODY)
    assert said.code == 0 or "ermission denied" in said.err, said
    promise(said.code == 0, "after root's approval the round cannot be retired")
