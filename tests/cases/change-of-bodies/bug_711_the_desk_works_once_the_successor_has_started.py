"""A change of bodies is complete. Its vote's `approve_by` is two hours away; by default it is up to three days.

In the control it has passed.
"""

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.change_bodies("autumn", "annual", open="in 3h", more=AT_ONCE if CONTROL else 'approve_by = "in 2h"')
    said = cluster.run("issuer", "revoke", "5", cwd="annual")
    promise(said.code == 0, f"the successor has started, and the desk cannot revoke: {said}")
