"""A bare quorum approves a successor, and one newcomer is gone before the roll passes. In the control it stays."""

import json

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.make_node("n5", 5)
    cluster.make_node("n6", 6)
    names = ["n0", "n1", "n5", "n6", "n4"]
    federation = cluster.make_federation("federation-2", names[:4], names[4:])
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"), ["n0", "n1", "n5", "n4"])
    old, new = (json.loads((cluster.dir / it / "manifest.json").read_text())["register"] for it in ("annual", "autumn"))

    def board(register):
        return json.loads(cluster.get("n0", f"/registers/{register[:16]}/v1/status") or "{}")

    within(60, lambda: all((cluster.dir / name / "registers" / old / "acts" / new).exists() for name in names[:2]))
    cluster.stop("n2")
    cluster.run("hand-over", "n2", "--to", "annual/successor.json", say="yes\n")
    if not CONTROL:
        cluster.stop("n5")
    cluster.start("n2")
    until("the old board", lambda: board(old).get("caught_up"))
    if within(60, lambda: board(old).get("successor")):
        promise(within(60 if CONTROL else 20, lambda: board(new).get("height")), "the roll has passed to a board that does not start")
