"""The vote ends at 20:00 in Tokyo, and the organiser reads the review."""

import datetime

from rig import promise
from rig.cluster import Cluster

DAY = datetime.date.today() + datetime.timedelta(days=3)

with Cluster() as cluster:
    cluster.new("annual", open="in 1h", cutoff=f"{DAY} 20:00[Asia/Tokyo]")
    said = cluster.run("propose", cwd="annual", say="no\n")
    assert f"{DAY} 11:00:00 UTC" in said.text, said
    promise(f"{DAY} 20:00:00 Asia/Tokyo" in said.text, "the review gives the time only in UTC")
