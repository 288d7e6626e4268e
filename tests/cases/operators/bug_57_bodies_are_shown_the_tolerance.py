"""Two proposals differ only in how long after the cutoff a ballot can get in: a second, or a minute."""

import re

from rig import promise
from rig.cluster import Cluster

with Cluster() as cluster:
    shown = []
    for folder, more in ("usual", ""), ("late", "tolerance_ms = 60000"):
        cluster.new(folder, more=more)
        said = cluster.run("approve", "n0", "--round", cluster.propose(folder), say="no\n")
        assert "Annual vote" in said.out, said
        shown.append(re.sub(r"\b[0-9a-f]{12,}\b|\d{4}-\d\d-\d\d|\d\d:\d\d(:\d\d)?", "", said.out))
    promise(shown[0] != shown[1], "the bodies approve a tolerance that they are not shown")
