"""A desk revokes a member under 0.5.0, and does no work after the upgrade. Every node is then restored, and so forgets that."""

from rig import promise
from rig.operator import From05

with From05() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.ok("issuer", "revoke", "5", cwd="annual")
    cluster.upgrade()
    cluster.await_readiness()
    cluster.wipe(cluster.names)
    for name in cluster.names:
        cluster.start(name)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 2h")
    said = cluster.run("propose", "--new-register", cwd="autumn", say="yes\n")
    promise(said.code == 1 and "forgotten 1 change" in said.err, f"the revoked member's code counts again: {said}")
