"""One desk adds a member, and another reissues their letter. In the control one desk does both."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import addresses, members

with Cluster() as cluster:
    cluster.open_round("vote", members=members(), more="late_members = 5")
    shutil.copytree(cluster.dir / "vote", cluster.dir / "hall")
    (cluster.dir / "vote/late.csv").write_text("id,name,address\n5001,Eve Roy,4 Low Road\n")
    cluster.ok("issuer", "add", "--list", "late.csv", cwd="vote")
    desk = "vote" if CONTROL else "hall"
    if cluster.run("issuer", "reissue", "5001", "--out", "again", cwd=desk).code == 0:
        [address] = addresses(cluster.dir / desk / "again")
        promise("4 Low Road" in address, f"the old code is void, and the new letter goes to {address!r}")
