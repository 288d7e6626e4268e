"""A node of 0.3.0 is restored during a vote, and upgraded before it has fetched the manifest.

This runs only the package's `preinst`, on a root of its own. In the control the node is merely stopped.
"""

import os
import shutil
import subprocess

from rig import CONTROL, ROOT, promise
from rig.operator import Old

with Old() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    cluster.stop("n0")
    if not CONTROL:
        shutil.rmtree(cluster.dir / "n0")
        assert cluster.restore("n0", round).code == 0
    cluster.copy("n0", "root/var/lib/parmix/node")
    settings = os.environ | {"DPKG_ROOT": str(cluster.dir / "root")}
    done = subprocess.run(["sh", ROOT / "deploy/debian/preinst", "upgrade", "0.3.0"], env=settings)
    promise(done.returncode != 0, "the package replaces a node whose round of 0.3.0 is open")
