"""The record is on a file system that, like NFS, keeps a hidden name for a file that is removed while it is open."""

import subprocess

from rig import promise
from rig.cluster import Cluster

with Cluster() as cluster:
    _, links = cluster.open_round("vote", members=3)
    cluster.cast("vote", links.values())
    cluster.close("vote")
    cluster.ok("fetch", "copy", cwd="vote")
    (cluster.dir / "mounted").mkdir()
    subprocess.run(["bindfs", "--no-allow-other", cluster.dir / "vote", cluster.dir / "mounted"], check=True)
    for command in ["verify", "copy"], ["fetch", "another"], ["finish"], ["finish"]:
        said = cluster.run(*command, cwd="mounted")
        promise(said.code == 0, f"{command}: {said}")
