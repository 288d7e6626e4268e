"""Two copies of the desk both call themselves `hall`, and ask for one member and stub while the board stands still."""

from concurrent.futures import ThreadPoolExecutor

from rig import promise, within
from rig.console import change
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect() as cluster, ThreadPoolExecutor() as pool:
    cluster.open_round("annual", more=AT_ONCE + "paper_ballots = 4\n")
    change(cluster, "annual", "paper", "1")
    cluster.copy("annual", "annex")
    for name in "n3", "n4":
        cluster.stop(name)
    ask = ["issuer", "paper", "7", "--desk", "hall", "--stub", "1"]
    asking = [pool.submit(cluster.show, *ask, cwd=desk) for desk in ("annual", "annex")]
    assert not within(10, lambda: any(desk.done() for desk in asking))
    for name in "n3", "n4":
        cluster.start(name)
    told = [desk.result().code for desk in asking]
    promise(told.count(0) < 2, "both desks are told to hand the same member a paper")
