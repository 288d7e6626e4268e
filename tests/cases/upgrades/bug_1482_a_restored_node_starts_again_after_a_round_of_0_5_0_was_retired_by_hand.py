"""Under 0.5.0 two servers keep no copy of the record, so every body retires the finished round by hand, as the guide says.

All upgrade. The witness later loses its disk, is restored, and is ready. Then it crashes. In the control the board retired the round.
"""

import time

from rig import CONTROL, edit, promise, until, within
from rig.operator import From05

with From05() as cluster:
    for name in [] if CONTROL else ["n2", "n3"]:
        cluster.stop(name)
        edit(cluster.dir / name / "node.toml", "mirror = true", "mirror = false")
        cluster.start(name)
    round, _ = cluster.hold("annual")
    cluster.ok("finish", cwd="annual")
    for name in [] if CONTROL else cluster.names:
        cluster.ok("retire", name, "--round", round, "--record", "annual/record")
    cluster.await_retirement(round)
    cluster.upgrade()
    cluster.await_readiness()

    cluster.wipe(["n4"])
    cluster.start("n4")
    until("the record", lambda: cluster.get("n4", cluster.path("annual") + "/v1/result"))
    cluster.await_readiness(["n4"])
    time.sleep(10)

    cluster.stop("n4")
    cluster.launch("n4")
    within(30, lambda: cluster.running["n4"].poll() is not None or cluster.get("n4", "/readyz"))
    promise(cluster.running["n4"].poll() is None, f"a node that was ready does not start after a crash: {cluster.log('n4').splitlines()[-1]}")
