"""P207, P215: a correction is proposed and not approved, and the old round is open. The control proposes none."""

from rig import CONTROL, promise, within
from rig.cluster import Cluster
from rig.console import Console, members

with Cluster() as cluster:
    round, links = cluster.open_round("annual", members=members(10), open="in 30s")
    if not CONTROL:
        cluster.edit("annual", "accept the", "accept this")
        cluster.propose("annual")
    for id in "123":
        cluster.ok("submit", links[id], "--url", cluster.urls["n0"], "--round", round, "--answer", "Yes", "--receipt", f"{id}.bin")
    console, last = Console(cluster), []
    within(10, lambda: last.append(console.officer.ask("GET", "votes/annual/turnout")) or last[-1][0] == 200)
    promise(last[-1][1].get("voted") == 3, f"the vote in force is open with 3 ballots, and Turnout says {str(last[-1])[:250]}")
