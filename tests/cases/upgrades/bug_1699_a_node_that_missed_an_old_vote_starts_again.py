"""Under 0.5.0 the witness is down for a whole vote. Two servers keep no copy of the record, so the others retire it by hand.

All upgrade, and the witness catches up and is ready. Then it crashes. In the control the board retired the round.
"""

import time

from rig import CONTROL, edit, promise, until, within
from rig.operator import AT_ONCE, From05

with From05() as cluster:
    for name in [] if CONTROL else ["n2", "n3"]:
        cluster.stop(name)
        edit(cluster.dir / name / "node.toml", "mirror = true", "mirror = false")
        cluster.start(name)
    cluster.new("annual", more=AT_ONCE)
    round = cluster.propose("annual")
    cluster.approve(round, ["n4"])
    cluster.stop("n4")
    cluster.approve(round, cluster.names[:4])
    links = cluster.invite("annual")
    cluster.await_opening("annual")
    cluster.cast("annual", list(links.values())[:3])
    cluster.close("annual")
    cluster.ok("finish", cwd="annual")
    for name in [] if CONTROL else cluster.names[:4]:
        cluster.ok("retire", name, "--round", round, "--record", "annual/record")
    cluster.await_retirement(round)
    cluster.upgrade()
    cluster.start("n4")
    until("the record", lambda: cluster.get("n4", cluster.path("annual") + "/v1/result"), 60)
    cluster.await_readiness(["n4"])
    time.sleep(10)

    cluster.stop("n4")
    cluster.launch("n4")
    within(30, lambda: cluster.running["n4"].poll() is not None or cluster.get("n4", "/readyz"))
    promise(cluster.running["n4"].poll() is None, f"a node that was ready does not start after a crash: {cluster.log('n4').splitlines()[-1]}")
