"""Every node restarts between two votes of a meeting, and the chair calls the next while they are still starting."""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import promise
from rig.life import Life

with Life() as cluster, ThreadPoolExecutor() as chair:
    cluster.open_meeting("congress", members=3)
    for name in cluster.names:
        cluster.stop(name)
    call = chair.submit(cluster.attempt, 120, "chair", "call", "Motion 1", cwd="congress/chair")
    time.sleep(1)
    for name in cluster.names:
        cluster.launch(name)
    promise(call.result().code == 0, f"the call is refused, though every node is up a moment later: {call.result()}")
