"""A node that has joined a new federation deletes the old register's register.json, as the guide says for a damaged one.

It must serve the earlier record again. In the control nobody joins a new federation.
"""

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    register, result = cluster.rounds("n0")[first]["register"], cluster.path("annual") + "/v1/result"
    if not CONTROL:
        cluster.change_bodies("autumn", "annual")
    until("the earlier result", lambda: cluster.get("n0", result))

    cluster.stop("n0")
    (cluster.dir / "n0/registers" / register / "register.json").unlink()
    cluster.start("n0")

    is_mended = within(60, lambda: cluster.get("n0", result))
    assert until("a peer's result", lambda: cluster.get("n1", result))
    promise(is_mended, f"the node never serves the earlier record again: {cluster.ask('n0', '/readyz')}")
