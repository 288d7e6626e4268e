"""A server that was restored long ago stays ready when the others are the first to approve a new meeting."""

import time

from rig import CONTROL, promise, until
from rig.life import Life
from rig.operator import AT_ONCE

with Life() as cluster:
    round, links = cluster.open_round("annual", members=4, cutoff="in 40s", more=AT_ONCE)
    register = cluster.register("annual")
    cluster.cast("annual", [links["1"]])
    until("the end", (cluster.dir / "n0/rounds" / round / "retired").exists)
    if not CONTROL:
        cluster.lose_disk("n0")
    until("n0 to be ready", lambda: cluster.get("n0", "/readyz"))
    cluster.new_meeting("congress", after="annual", open="in 3h", more='approve_by = "in 2h"')
    series = cluster.propose_series("congress")
    cluster.approve_series(series, ["n1", "n2", "n3", "n4"])
    cluster.await_standing(register, series, "approved")
    time.sleep(15)
    print([line for line in cluster.get("n0", "/metrics").decode().splitlines() if line.startswith("parmix_register_")])
    promise(cluster.get("n0", "/readyz"), f'two hours before "Approve by": {cluster.ask("n0", "/readyz")}')
