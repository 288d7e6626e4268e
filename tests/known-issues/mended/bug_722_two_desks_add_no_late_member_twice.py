"""One desk adds K-70, and another K70. Both confirm the id's shape. In the control one desk does both."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.open_round("vote", more="late_members = 5")
    shutil.copytree(cluster.dir / "vote", cluster.dir / "hall")
    cluster.ok("issuer", "add", "K-70", "--unusual-id", cwd="vote")
    said = cluster.run("issuer", "add", "K70", "--unusual-id", cwd="vote" if CONTROL else "hall")
    promise(said.code != 0, "K-70 gets a second code as K70")
