"""Every node is down until 50 minutes after the opening of a vote of ten hours. In the control it is two hours."""

import time

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies

LATE_S = 7200 if CONTROL else 3000

with Bodies() as cluster:
    cluster.open_round("vote", open="in 30m", cutoff="in 10h 30m", more=AT_ONCE + 'latest_cutoff = "in 20h"')
    times = cluster.times("vote")
    cluster.stop_all()
    cluster.skip(times["open_ms"] / 1000 - time.time() + LATE_S)
    for name in cluster.names:
        cluster.start(name)
    cluster.await_opening("vote")
    is_given_back = within(15, lambda: cluster.status("n0", "vote").get("cutoff_ms", 0) >= times["cutoff_ms"] + 1000 * (LATE_S - 1))
    promise(is_given_back, f"the vote opened {LATE_S // 60} minutes late, and closes as planned")
