"""Two of five bodies have approved a register's first vote, and half an hour is left. In the control it is a later vote."""

import re
import time

from rig import CONTROL, ROOT, promise, within
from rig.operator import Bodies

assert "expr: parmix_approvals_urgent > 0" in (ROOT / "deploy/alerts.yml").read_text(), "the rule has changed"

with Bodies() as cluster:
    times = {"open": "in 3h", "cutoff": "in 4h", "more": 'approve_by = "in 2h"'}
    if CONTROL:
        cluster.await_retirement(cluster.hold("spring")[0])
        cluster.later("annual", "spring", **times)
    else:
        cluster.new("annual", **times)
    cluster.approve(cluster.propose("annual"), ["n0", "n1"])
    cluster.skip(cluster.times("annual")["deal_by_ms"] / 1000 - time.time() - 1800)

    def fires(name):
        return re.search(rb"^parmix_approvals_urgent [1-9]", cluster.get(name, "/metrics"), re.M)

    promise(within(20, lambda: any(map(fires, cluster.names))), "too few bodies have approved, half an hour is left, and ApprovalsMissing fires nowhere")
