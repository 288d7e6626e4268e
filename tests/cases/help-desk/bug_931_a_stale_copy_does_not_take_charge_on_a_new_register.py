"""The desk changes an address, and then signs a new register. A copy from before learns of that register, which has no serial yet."""

import shutil

from rig import promise, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.copy("annual", "hall")
    cluster.ok("issuer", "amend", "3", "--set", "name=Ann Lee", cwd="annual")
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 2h")
    cluster.ok("propose", "--new-register", cwd="autumn", say="yes\n")
    cluster.approve(cluster.round_of("autumn"))
    assert within(60, lambda: cluster.has_started("autumn", "n0"))
    shutil.copy(cluster.dir / "annual/successor.json", cluster.dir / "hall")
    said = cluster.run("issuer", "reissue", "3", cwd="hall")
    promise(said.code == 1 and "another copy of this desk" in said.err, f"the stale copy takes charge: {said}")
    promise(cluster.run("issuer", "reissue", "3", cwd="annual").code == 0, "the desk that signed is shut out")
