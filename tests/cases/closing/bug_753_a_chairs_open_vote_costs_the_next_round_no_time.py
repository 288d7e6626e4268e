"""A chair's vote is open for five minutes when the bodies approve a short vote of the organiser's. The control calls none.

That vote has `auto_extend` off. The chair closes only after its cutoff has passed.
"""

import time

from rig import CONTROL, promise
from rig.life import Life
from rig.strangers import wait_until

with Life() as cluster:
    _, links = cluster.open_meeting("congress")
    register = cluster.register("congress")
    if not CONTROL:
        cluster.await_standing(register, cluster.call("congress", "Motion 1"), "open")
    cluster.later("election", "congress", cutoff="in 45s")
    cluster.approve(round := cluster.propose("election"))
    times = cluster.times("election")
    if not CONTROL:
        wait_until(times["cutoff_ms"] / 1000 + 5)
        cluster.ok("chair", "close", "--yes", cwd="congress/chair")
    cluster.await_standing(register, round, "open", "aborted")
    promise(cluster.standing(register, round) == "open", "a vote that every body approved has ended without ever opening")
    left_s = cluster.status("n1", "election")["cutoff_ms"] / 1000 - time.time()
    promise(CONTROL or left_s >= 40, f"a vote of 45 s has opened with {left_s:.0f} s left")
    said = cluster.vote_in(round, links["1"], "Yes")
    promise(said.code == 0, f"a member could not vote in it: {said}")
