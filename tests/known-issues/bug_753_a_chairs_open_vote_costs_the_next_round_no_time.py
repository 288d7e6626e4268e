"""A chair's vote is open for five minutes when the bodies approve a short vote of the organiser's. The control calls none.

That vote has `auto_extend` off, so no server may move its cutoff by itself.
"""

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.open_meeting("congress")
    register = cluster.register("congress")
    if not CONTROL:
        cluster.await_standing(register, cluster.call("congress", "Motion 1"), "open")
    cluster.later("election", "congress", cutoff="in 45s")
    cluster.approve(round := cluster.propose("election"))
    cluster.await_standing(register, round, "open", "aborted")
    promise(cluster.standing(register, round) == "open", "a vote that every body approved has ended without ever opening")
