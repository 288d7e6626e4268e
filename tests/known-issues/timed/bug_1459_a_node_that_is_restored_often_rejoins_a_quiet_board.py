"""P28: "A restored one rejoins once eight peers remember."

While nobody votes, one server is restored from its backup up to thirty times, each time after it has been ready for a second. All ten peers run throughout.
In the control it is restored five times, and then only restarted.
"""

import time

from rig import CONTROL, promise, within
from rig.life import Life

with Life(9, 2, 3) as cluster:
    round, _ = cluster.open_round("vote", more='approve_by = "in 0s"\nauto_extend = "5m"')
    for count in range(1, 31):
        if CONTROL and count > 5:
            cluster.stop("n4")
            cluster.start("n4")
        else:
            cluster.lose_disk("n4", round)
        is_ready = within(30, lambda: cluster.get("n4", "/readyz"))
        promise(is_ready, f"30 s after restore number {count} the node has not rejoined: {cluster.ask('n4', '/readyz')[1].decode()}")
        time.sleep(1)
