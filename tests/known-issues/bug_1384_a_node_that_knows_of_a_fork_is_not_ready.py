"""A board of five forks, as in the case of the vote log that is cut short. The server that holds the other side comes back, and all
nodes learn of the fork. In the control no file is damaged.
"""

import time

from rig import CONTROL, promises, within
from rig.operator import AT_ONCE
from rig.stories import Suspect, used, zero_from

DAMAGED = ["n0", "n1", "n2"]
FILES = {"journal/board/votes/log": 4096, "data/board/blocks": 1}

with Suspect() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["1"], links["2"]])
    time.sleep(2)
    cluster.stop_all()
    cluster.start_all()
    time.sleep(2)
    cluster.stop("n4")
    kept = {file: used(file, unit) for name in DAMAGED for path, unit in FILES.items() for file in [cluster.board_file(name, path)]}
    cluster.cast("vote", [links["3"]])
    time.sleep(2)
    cluster.stop_all()
    for file, size in {} if CONTROL else kept.items():
        zero_from(file, size)
    for name in [*DAMAGED, "n4"]:
        cluster.start(name)
    cluster.cast("vote", [links["4"]])
    cluster.start("n3")

    if within(20, lambda: all(cluster.get(name, cluster.path("vote") + "/v1/fork") for name in cluster.names)):
        time.sleep(15)
        cluster.show("status", cwd="vote")
        ready = [name for name in cluster.names if cluster.get(name, "/readyz")]
        print([line for line in cluster.get("n0", "/metrics").decode().splitlines() if "fork" in line or "ready" in line])
        cast = cluster.vote("vote", links["5"])
        promises(
            (not ready, f"{ready} know of the fork, and say that they are ready"),
            (cast.code != 0, f"nodes that know of the fork still give receipts, and the member is not told: {cast}"),
        )
    else:
        assert CONTROL, "the nodes have noticed no fork"
