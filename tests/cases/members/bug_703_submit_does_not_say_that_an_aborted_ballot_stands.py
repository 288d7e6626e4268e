"""A member casts, the vote is aborted and held again, and they run `submit` again with the manifest that they have. In the control there is no abort."""

import re

from rig import CONTROL, promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    (cluster.dir / "home").mkdir()
    (cluster.dir / "home/manifest.json").write_bytes((cluster.dir / "vote/manifest.json").read_bytes())
    cluster.cast("home", [links["1"]])
    if not CONTROL:
        for name in cluster.names[:3]:
            cluster.ok("abort", name, "--round", round, "--reason", "A mistake", say="yes\n")
        until("the abort", lambda: cluster.stage("vote") == "aborted")
        cluster.approve(until("the rerun", lambda: (it := cluster.propose("vote")) != round and it))
        cluster.cast("vote", [links["2"]])
    print(said := cluster.vote("home", links["1"]))
    is_told = re.search(r"(?i)abort|called off|held again", said.text)
    promise(CONTROL or is_told, 'while the rerun is open, submit says of the aborted ballot that "the first submission stands"')
