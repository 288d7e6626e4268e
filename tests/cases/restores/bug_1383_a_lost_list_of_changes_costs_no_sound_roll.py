"""A successor's nodes stop, and one loses `changes.bin`. It starts first. In the control it keeps the file."""

from rig import CONTROL, promise, within
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.desk("annual", "revoke", "5")
    cluster.change_bodies("autumn", "annual")
    names = list(cluster.running)
    cluster.stop_all()
    [changes] = cluster.dir.glob("n5/registers/*/changes.bin")
    roll = changes.with_name("roll.bin")
    assert roll.exists()
    if not CONTROL:
        changes.unlink()
    logged = len(cluster.log("n5"))
    cluster.start("n5")
    is_deleted = within(10, lambda: not roll.exists())
    print(cluster.log("n5")[logged:][-1200:])
    for name in names:
        if name != "n5":
            cluster.start(name)
    print("With its peers back, it mends itself:", bool(within(60, lambda: roll.exists() and changes.exists() and cluster.get("n5", "/readyz"))))
    promise(not is_deleted, "the node deleted its sound roll.bin")
