"""A server loses an open round's folder, and says that it lacks the secret. Its operator restores that backup, with the
node running.

In the control it loses only the secret's file.
"""

import shutil

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    cluster.stop("n0")
    if CONTROL:
        cluster.secret("n0", round).unlink()
    else:
        shutil.rmtree(cluster.dir / "n0/rounds" / round)
    cluster.start("n0")
    until("the node to miss its secret", lambda: "lacks the round's secret" in cluster.run("status", "--nodes", cwd="vote").text)

    said = cluster.restore("n0", round)
    promise(said.code == 0, f"the guide's remedy fails: {said}")
    promise(within(20, lambda: cluster.get("n0", "/readyz")), "the node is not ready after the restore")
