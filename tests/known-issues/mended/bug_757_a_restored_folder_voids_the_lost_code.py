"""A backup is taken while a reissue is unfinished, and put back after that is finished. In the control nothing is put back."""

import json
import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change

with Cluster() as cluster:
    cluster.open_round("vote", more="late_members = 5")
    change(cluster, "vote", "reissue", "2")
    assert cluster.run("issuer", "reissue", "1", "777", cwd="vote").code == 3
    shutil.copytree(cluster.dir / "vote", cluster.dir / "backup")
    cluster.ok("issuer", "add", "777", cwd="vote")
    lost = json.loads(cluster.ok("issuer", "reissue", "1", "777", "--json", cwd="vote").out.splitlines()[0])["link"]
    if not CONTROL:
        shutil.copytree(cluster.dir / "backup", cluster.dir / "vote", dirs_exist_ok=True)
    print(cluster.ok("issuer", "reissue", "1", "777", cwd="vote"))
    promise(cluster.vote("vote", lost).code == 3, "the lost code votes after a reissue that ended with 0")
