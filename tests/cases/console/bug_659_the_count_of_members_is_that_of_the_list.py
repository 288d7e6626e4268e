"""The console checks a list of 10. The organiser then saves one of 25 in the folder, and the console proposes it and makes
the codes. In the control, the list has 25 from the start."""

import re

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, shown

with Cluster() as cluster, open_chromium() as chromium:
    cluster.new("annual", members(25 if CONTROL else 10))
    officer = Console(cluster).officer
    assert officer.job("annual", "check")["outcome"]["members"]
    (cluster.dir / "annual/members.csv").write_text(members(25))
    assert officer.job("annual", "propose")["state"] == "done"
    cluster.approve(officer.ok("GET", "votes/annual/approvals")["id"])
    assert len(cluster.invite("annual")) == 25
    counts = re.findall(r"(\d+) members", shown(officer.page(chromium, "vote/annual/members")))
    promise(set(counts) <= {"25"}, f"the roll has 25 members, and Members says {counts} for good")
