"""Of four servers, n0 declines a later vote and n3 is down at its end. So only two can hold its record, where three must.

In the control n0 neither approves nor declines, and keeps a copy.
"""

import time

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    _, links = cluster.open_round("annual", members=3)
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    cluster.later("autumn", "annual", open="in 1h", cutoff="in 2h")
    round = cluster.propose("autumn")
    if not CONTROL:
        cluster.decline("n0", round)
    cluster.approve(round, cluster.names[1:])
    cluster.await_standing(register, round, "open")
    cluster.cast("autumn", links.values())
    cluster.stop("n3")
    cluster.skip(7300)
    cluster.ok("finish", cwd="autumn")
    is_retired = within(40, lambda: cluster.standing(register, round) == "retired")
    assert is_retired or not CONTROL
    time.sleep(7)
    blobs = [blob.name for blob in (cluster.dir / "autumn/record/blobs").iterdir()]
    def holds(name):
        return all((cluster.dir / name / "rounds" / round / "data/blobs" / blob).exists() for blob in blobs)
    holders = list(filter(holds, cluster.server_names))
    print("the round is", cluster.standing(register, round), "and its record is held by", holders)
    promise(not is_retired or len(holders) >= 3, f"the board retired the key, and only {holders} hold the record")
