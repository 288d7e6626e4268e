"""Between votes a node loses its disk, and its operator does what `restore` says. It must not be ready until it has caught up.

In the control the operator also approves the register, which only the guide mentions.
"""

import time

from rig import CONTROL, promise, until
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("annual", members=4, more='approve_by = "in 0s"')
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    cluster.await_standing(register, round, "retired")

    cluster.lose_disk("n0")
    until("the register", (cluster.dir / "n0/registers" / register / "register.json").exists)
    if CONTROL:
        cluster.ok("approve", "n0", "--round", register, say="yes\n")
    time.sleep(25)
    are_ready = all(cluster.get(name, "/readyz") for name in cluster.names)
    promise(cluster.board(register, "n0").get("caught_up") or not are_ready, "every node is ready, and n0 does not run the board")
    promise(("FAIL  register" in cluster.run("preflight", "n0").out) != CONTROL, "preflight does not agree with /readyz")
    sample = f'parmix_register_ready{{register="{register[:12]}"}} {int(CONTROL)}'
    promise(sample.encode() in cluster.get("n0", "/metrics"), "the metrics do not agree with /readyz")
