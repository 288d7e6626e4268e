"""Under 0.5.0 the witness takes part in one vote, and is down for the next, which the others retire by hand.

All upgrade, and the witness catches up. It crashes with the votes of 0.5.0 still on its disk, as when it has stored blocks
before its first vote.
"""

import shutil

from rig import edit, promise, until, within
from rig.operator import From05

with From05() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    for name in "n2", "n3":
        cluster.stop(name)
        edit(cluster.dir / name / "node.toml", "mirror = true", "mirror = false")
        cluster.start(name)
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h", more="")
    round = cluster.propose("autumn")
    cluster.approve(round, ["n4"])
    cluster.stop("n4")
    cluster.approve(round, cluster.names[:4])
    until("the key", lambda: cluster.has_started("autumn", "n1"))
    cluster.skip(7300)
    cluster.await_opening("autumn")
    cluster.cast("autumn", list(links.values())[:3])
    cluster.close("autumn", 10900)
    cluster.ok("finish", cwd="autumn")
    for name in cluster.names[:4]:
        cluster.ok("retire", name, "--round", round, "--record", "autumn/record")
    cluster.await_retirement(round)
    [votes] = cluster.dir.glob("n4/registers/*/journal/board/votes")
    shutil.copytree(votes, cluster.dir / "old-votes")
    cluster.upgrade()
    cluster.start("n4")
    until("the record", lambda: cluster.get("n4", cluster.path("autumn") + "/v1/result"), 60)

    cluster.stop("n4")
    shutil.copytree(cluster.dir / "old-votes", votes, dirs_exist_ok=True)
    cluster.launch("n4")
    within(30, lambda: cluster.running["n4"].poll() is not None or cluster.get("n4", "/readyz"))
    promise(cluster.running["n4"].poll() is None, f"the node does not start after a crash: {cluster.log('n4').splitlines()[-1]}")
