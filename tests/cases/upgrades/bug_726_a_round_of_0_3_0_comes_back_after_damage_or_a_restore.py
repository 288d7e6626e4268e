"""After an upgrade, n0's blocks of an old round are cut short, and n1 is restored from identity.backup, as the guide says
when every round has ended. Both must serve the round again. The control only restarts them.
"""

import os
import shutil

from rig import CONTROL, promises, until, within
from rig.operator import Old

with Old() as cluster:
    round, _ = cluster.hold("vote", more="")
    result, data = cluster.path("vote") + "/v1/result", cluster.dir / "n0/rounds" / round / "data"
    cluster.upgrade()
    within(15, (data / "verdict.json").exists)
    until("the result", lambda: cluster.get("n0", result) and cluster.get("n1", result))
    for name in "n0", "n1":
        cluster.stop(name)
    if not CONTROL:
        os.truncate(data / "board/blocks", (data / "board/blocks").stat().st_size // 2)
        shutil.rmtree(cluster.dir / "n1")
        assert cluster.restore("n1", "identity").code == 0
    for name in "n0", "n1":
        cluster.start(name)
    within(40, lambda: cluster.get("n0", result) and cluster.get("n1", result))
    status = cluster.status("n0", "vote")
    print("n0:", status.get("phase"), status.get("mirror"), cluster.ask("n0", "/readyz"))
    print("n1:", cluster.run("approve", "n1", "--round", round, say="yes\n"))
    promises(
        (cluster.get("n0", result), "a node calls half a board verified, and never mends it"),
        (cluster.get("n1", result), "a node that is restored as the guide says can never get the round again"),
    )
