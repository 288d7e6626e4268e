"""A finished round's `signatures.json` is damaged on one server, which restarts while its peers run. They are switched off later.

In the control the file is sound.
"""

import time

from rig import CONTROL, promise, until
from rig.stories import Suspect

with Suspect() as cluster:
    round, _ = cluster.hold("vote")
    cluster.await_retirement(round)
    data = cluster.dir / "n0/rounds" / round / "data"
    until("the verdict and the signatures", lambda: (data / "verdict.json").exists() and (data / "signatures.json").exists())
    cluster.stop("n0")
    if not CONTROL:
        (data / "signatures.json").write_bytes((data / "signatures.json").read_bytes()[:-5])
    logged = len(cluster.log("n0"))
    cluster.start("n0")
    cluster.await_readiness()
    where = ["--url", cluster.urls["n0"], "--round", round]
    cluster.ok("result", *where)
    time.sleep(70)
    print("The log:", [line for line in cluster.log("n0")[logged:].splitlines() if "WARN" in line], cluster.ask("n0", "/readyz"))
    for name in cluster.names[1:]:
        cluster.stop(name)
    said = cluster.show("result", *where)
    promise(said.code == 0, "the node was ready beside its peers for over a minute, and cannot give the result alone")
