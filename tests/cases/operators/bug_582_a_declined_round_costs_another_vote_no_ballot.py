"""One server and the witness decline a vote. Its embargo ends just before the close of the next vote, which all approved.

No node has a fault. In the control those two neither approve nor decline.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.life import Life, utc

with Life() as cluster:
    links = list(cluster.hold_embargoed(declining=[] if CONTROL else ["n0", "n4"]).values())
    reveal_ms = cluster.times("autumn")["reveal_ms"]
    cluster.later("winter", "annual", open="in 4h", cutoff=utc(reveal_ms + 14_000))
    cluster.approve(round := cluster.propose("winter"))
    cluster.await_standing(cluster.register("winter"), round, "open")
    cluster.cast("winter", links[:1])
    time.sleep(3)
    cluster.await_board(cluster.register("winter"))
    cluster.skip_to(reveal_ms - 15_000)
    time.sleep(16.5)
    print("cast", (cluster.times("winter")["close_ms"] - reveal_ms - 1500) / 1000, "s before the close")
    votes = list(ThreadPoolExecutor().map(lambda link: cluster.vote("winter", link, "--patience", 70), links[1:]))
    print(str(votes[-1])[:300], *cluster.stops("n0"), *cluster.stops("n4"), sep="\n")
    lost = sum(said.code != 0 for said in votes)
    promise(not lost, f"{lost} of 3 ballots that were cast before the close were not counted")
