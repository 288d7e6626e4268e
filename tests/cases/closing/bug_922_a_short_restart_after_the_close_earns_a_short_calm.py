"""spec-closing.md, rule 4: a calm is as long as the trouble. Every node starts again a minute after the cutoff, and is down for a moment.

A step of the clocks brings them there, which has no length and begins a new closing period. In the control nothing starts again.
"""

import time

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, Bodies

PERIOD_S, STEP_S, SLACK_S = 20, 5, 10

with Bodies() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE + f'auto_extend = "30m"\nclosing_period = "{PERIOD_S}s"')
    cluster.cast("vote", [links["1"]])
    cutoff_ms = cluster.times("vote")["cutoff_ms"]
    cluster.skip(cutoff_ms / 1000 + 60 - time.time())
    until("the step", lambda: all(cluster.status(name, "vote").get("now_ms", 0) > cutoff_ms for name in cluster.names))
    until("each server to note that it is well", lambda: len(list(cluster.dir.glob(f"n?/rounds/{round}/journal/last-well"))) == cluster.servers)
    began = time.time()
    if not CONTROL:
        cluster.stop_all()
        began = time.time()
        for name in cluster.names:
            cluster.launch(name)
    until("the seal", lambda: cluster.status("n0", "vote").get("phase", "intake") not in ("key-generation", "ready", "intake"))
    # A stall of the whole host is trouble too, and rightly begins the period again.
    took_s = time.time() - max(began, cluster.last_stall())
    promise(took_s < PERIOD_S + STEP_S + SLACK_S, f"the seal came {took_s:.0f} s after a restart of a moment, with a closing period of {PERIOD_S} s")
