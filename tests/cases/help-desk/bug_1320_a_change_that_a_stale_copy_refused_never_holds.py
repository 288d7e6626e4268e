"""Two copies of a desk each revoke a member while the board stands still. Once it goes on, one is told that it changes nothing.

That copy merges the other, as it is told to, and later runs `resume`. In the control the two commands come in turn.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.society import HEAD, Office, society

MEMBER = {"annual": "1", "hall": "2"}

with Office() as cluster, ThreadPoolExecutor(1 if CONTROL else 2) as pool:
    _, links = cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    cluster.copy("annual", "hall")
    for name in "n0", "n4":
        cluster.stop(name)
    runs = {folder: pool.submit(cluster.desk, folder, "revoke", id) for folder, id in MEMBER.items()}
    time.sleep(3)
    for name in "n0", "n4":
        cluster.start(name)
    [stale] = [folder for folder, run in runs.items() if "changes and sends nothing" in run.result().text]
    [other] = set(MEMBER) - {stale}
    cluster.done(stale, "merge", f"../{other}")
    cluster.desk(stale, "resume")
    print(cast := cluster.vote(stale, links[MEMBER[stale]]))
    promise(cast.code == 0, f"a revocation that was refused, with exit code {runs[stale].result().code}, has taken effect: {cast}")
