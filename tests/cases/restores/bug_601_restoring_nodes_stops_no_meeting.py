"""A single vote is held between two votes of a meeting. Each node is then restored in turn, and approves the series again.

In the control the nodes only start again.
"""

import shutil
import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress")
    register = cluster.register("congress")
    cluster.hold("congress", "Motion 1", links)
    cluster.ok("chair", "result", cwd="congress/chair")
    cluster.later("election", "congress", cutoff="in 40s", more='closing_period = "5s"')
    cluster.approve(round := cluster.propose("election"))
    cluster.await_standing(register, round, "open")
    cluster.cast("election", links.values())
    cluster.await_standing(register, round, "retired")
    for name in cluster.names:
        cluster.stop(name)
        if not CONTROL:
            shutil.rmtree(cluster.dir / name)
            assert cluster.restore(name, "identity").code == 0
        cluster.start(name)
        time.sleep(8)
        cluster.approve_series(series, [name])
        cluster.await_board(register)
    time.sleep(3)
    called = cluster.attempt(60, "chair", "call", "Motion 2", cwd="congress/chair")
    print("call:", called)
    promise(called.code == 0, "the chair can call no further vote")
