"""A copy of a vote's folder from before the letters proposes another vote, while the federation's folder is from a backup.

In the control the federation's folder is up to date.
"""

import shutil

from rig import CONTROL, promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    shutil.copytree(cluster.dir / "federation", cluster.dir / "backup")
    cluster.new("vote")
    first = cluster.propose("vote")
    shutil.copytree(cluster.dir / "vote", cluster.dir / "copy", ignore=shutil.ignore_patterns("manifest.json", "register.json"))
    cluster.approve(first)
    cluster.cast("vote", [cluster.invite("vote")["1"]])
    if not CONTROL:
        shutil.rmtree(cluster.dir / "federation")
        shutil.copytree(cluster.dir / "backup", cluster.dir / "federation")
    cluster.edit("copy", "Annual vote", "Another vote")
    print(proposed := cluster.run("propose", cwd="copy", say="yes\n"))
    if proposed.code == 0:
        second = cluster.propose("copy")
        for name in cluster.names:
            until("the proposal", (cluster.dir / name / "rounds" / second / "manifest.json").exists)
            print(said := cluster.run("approve", name, "--round", second, say="yes\n"))
            promise(said.code != 0, "a second vote is approved, in which the first one's codes work")
