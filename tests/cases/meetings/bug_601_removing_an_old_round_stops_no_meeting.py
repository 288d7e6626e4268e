"""Between two votes of a meeting, every body removes the first, which is retired and whose record the chair keeps.

The control removes nothing.
"""

import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress")
    first = cluster.hold("congress", "Motion 1", links)
    cluster.ok("chair", "result", cwd="congress/chair")
    for name in cluster.names:
        cluster.await_standing(cluster.register("congress"), first, "retired", name=name)
        if not CONTROL:
            cluster.ok("retire", name, "--round", first, "--record", "congress/chair/votes/1/record", "--remove")
    for name in cluster.names:
        cluster.stop(name)
        cluster.start(name)
    time.sleep(8)
    called = cluster.attempt(60, "chair", "call", "Motion 2", cwd="congress/chair")
    print("call:", called)
    promise(called.code == 0, "the chair can call no further vote")
