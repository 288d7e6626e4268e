"""A correction replaces a round that has its key. An observer and an auditor follow the old round.

In the control the bodies abort the round instead.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise, until
from rig.life import Life

with Life() as cluster:
    old, _ = cluster.open_round("vote", members=3, open="in 20m")
    register, path = cluster.register("vote"), cluster.path("vote")
    until("the key", lambda: cluster.status("n1", "vote").get("phase") == "ready", 60)
    if CONTROL:
        for name in cluster.server_names[:3]:
            cluster.ok("abort", name, "--round", old, "--reason", "It has a mistake.")
    else:
        cluster.edit("vote", "the agreement", "the new agreement")
        cluster.approve(cluster.propose("vote"))
    cluster.await_standing(register, old, "withdrawn", "aborted")
    cluster.skip(3700)
    time.sleep(5)
    where = "--url", cluster.urls["n1"], "--round", old
    print("status:", cluster.attempt(30, "status", *where))
    commands = [("status", "--watch"), ("verify", "followed", "--follow")]
    ends = list(ThreadPoolExecutor().map(lambda command: cluster.attempt(40, *command, *where), commands))
    for command, end in zip(commands, ends, strict=False):
        print(*command, str(end)[:300])
    waiting = [" ".join(command) for command, end in zip(commands, ends, strict=False) if end.code is None]
    promise(not waiting, f"{waiting} still wait for a round that the board has withdrawn, and whose cutoff is past")
