"""A server still has the secret of a finished round of 0.3.0, a month after its end. /metrics must say so.

In the control the same node never approved the round, and so holds its secret too.
"""

import re

from rig import CONTROL, DAY, promise, until, within
from rig.operator import Old

with Old() as cluster:
    cluster.new("vote")
    round = cluster.propose("vote")
    cluster.approve(round, cluster.names[1:] if CONTROL else None)
    cluster.cast("vote", list(cluster.invite("vote").values())[:3])
    cluster.skip(3700)
    until("the result", lambda: cluster.get("n1", cluster.path("vote") + "/v1/result"))
    assert CONTROL or until("the result", lambda: cluster.get("n0", cluster.path("vote") + "/v1/result"))
    cluster.upgrade()
    cluster.skip(30 * DAY)

    assert CONTROL or until("the status to say it", lambda: cluster.status("n0", "vote").get("secret_overdue"))
    fires = within(20, lambda: re.search(rb"^parmix_secret_overdue\S* 1", cluster.get("n0", "/metrics"), re.M))
    assert cluster.secret("n0", round).exists()
    promise(fires, "the secret is overdue, and /metrics has no parmix_secret_overdue")
