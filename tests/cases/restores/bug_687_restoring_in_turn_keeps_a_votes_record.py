"""core-4b. A vote has ended. On each of the next five days one node loses its disk, is restored, and approves the register.

In the control the nodes only start again.
"""

import time

from rig import CONTROL, DAY, promise, until
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("annual", members=3)
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    cluster.await_standing(register, round, "retired")
    for day, name in enumerate(cluster.names, 1):
        cluster.skip(day * DAY)
        if CONTROL:
            cluster.stop(name)
            cluster.start(name)
        else:
            cluster.lose_disk(name)
        time.sleep(12)  # A person needs longer than this to type the next command.
        cluster.run("approve", name, "--round", register, say="yes\n")
        cluster.await_board(register)
        time.sleep(5)
        until("all to be ready", lambda: all(cluster.get(other, "/readyz") for other in cluster.names))
        print(f"day {day}: the result is served by", [it for it in cluster.names if cluster.get(it, cluster.path("annual") + "/v1/result")])
    fetched = cluster.attempt(30, "fetch", "copy", "--manifest", "manifest.json", cwd="annual")
    print("fetch:", str(fetched)[-400:])
    promise(fetched.code == 0, "every node is ready, no two ever failed together, and no node has the vote's result or record")
