"""A vote of an hour, which a chair may close after two minutes, waits behind an ordinary vote that goes on for hours. No node fails.

In the control it has no chair.
"""

import time

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.open_round("agm", cutoff="in 3h", more=AT_ONCE)
    cluster.cast("agm", list(links.values())[:3])
    chair = "" if CONTROL else 'chair_closes_from = "in 7m"\n'
    cluster.later("election", "agm", open="in 5m", cutoff="in 3901s", more=AT_ONCE + chair + 'latest_cutoff = "in 8h"')
    cluster.approve(second := cluster.propose("election"))
    until("the key", lambda: cluster.has_started("election"))
    times = cluster.times("election")

    def cutoff_ms():
        return cluster.status("n1", "election").get("cutoff_ms", 0)

    def go_to(ms):
        cluster.skip(ms / 1000 - time.time())

    go_to(times["open_ms"] + 600_000)
    time.sleep(3)
    go_to(times["close_ms"] - 10_000)
    promise(within(45, lambda: cutoff_ms() > times["cutoff_ms"]), "the close of a vote that is still shut has not moved")
    go_to(cluster.times("agm")["cutoff_ms"] - 60_000)
    until("the whole window", lambda: cutoff_ms() >= cluster.times("agm")["cutoff_ms"] + times["cutoff_ms"] - times["open_ms"])
    go_to(cluster.times("agm")["cutoff_ms"] + 1000)
    cluster.await_vote("election", cluster.names)
    said = cluster.show("submit", links["5"], "--answer", "Yes", "--round", second, "--manifest", "manifest.json", "--patience", "10", cwd="election")
    promise(said.code == 0, f"a vote that every body approved has ended without ever opening: {cluster.stage('election')}")
