"""One desk adds 2024-0315, and another 2024-315. Both confirm the id's shape. In the control one desk does both."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.open_round("vote", more="late_members = 5")
    shutil.copytree(cluster.dir / "vote", cluster.dir / "hall")
    cluster.ok("issuer", "add", "2024-0315", "--unusual-id", cwd="vote")
    said = cluster.run("issuer", "add", "2024-315", "--unusual-id", cwd="vote" if CONTROL else "hall")
    promise(said.code != 0, "2024-0315 gets a second code as 2024-315")
