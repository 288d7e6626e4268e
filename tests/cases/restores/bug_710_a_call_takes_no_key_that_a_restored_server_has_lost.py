"""Four servers of nine are restored at once between two votes of a meeting. The chair's call is waiting as they return.

In the control the chair calls five seconds after they have returned.
"""

import shutil
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise, within
from rig.life import Life

LOST = ["n5", "n6", "n7", "n8"]

with Life(9, 2, 3) as cluster, ThreadPoolExecutor() as chair:
    series, links = cluster.open_meeting("congress")
    register = cluster.register("congress")
    for name in LOST:
        cluster.stop(name)
        shutil.rmtree(cluster.dir / name)
        assert cluster.restore(name, "identity").code == 0
    for name in LOST:
        cluster.start(name)
        cluster.await_series(name, series)
    if not CONTROL:
        call = chair.submit(cluster.call, "congress", "Motion 1")
        time.sleep(2)
    cluster.approve_series(series, LOST)
    cluster.await_board(register)
    time.sleep(5)
    round = cluster.call("congress", "Motion 1") if CONTROL else call.result()

    has_opened = within(40, lambda: cluster.standing(register, round) == "open")
    print("status:", cluster.run("status", "--url", cluster.urls["n1"], "--round", round))
    print("another call:", cluster.attempt(20, "chair", "call", "Motion 1", cwd="congress/chair"))
    promise(has_opened, "every node is back, and the vote that 'opens now' never does")
