"""A node is restored while the others are down, so it has no round and no register to be unready for."""

from rig import promise, within
from rig.life import Life

with Life() as cluster:
    for name in cluster.names[1:]:
        cluster.stop(name)
    cluster.lose_disk("n0")
    promise(b"parmix_has_losses 1" in cluster.get("n0", "/metrics"), "/readyz fails, and no alert has anything to fire on")
    for name in cluster.names[1:]:
        cluster.start(name)
    promise(within(30, lambda: b"parmix_has_losses 0" in cluster.get("n0", "/metrics")), "the alert outlasts its cause")
