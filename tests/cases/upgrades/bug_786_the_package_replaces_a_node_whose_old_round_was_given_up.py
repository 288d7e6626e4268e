"""A round of 0.3.0 is given up, and the package upgrades the node. Its next upgrade must go through too.

The package's preinst runs in a root of this case's own. In the control the round was aborted.
"""

import os
import subprocess
import time
from pathlib import Path

from rig import CONTROL, ROOT, promise, until
from rig.operator import Old

with Old() as cluster:
    for file, line in ("passwd", "parmix:x:0:0::/:/bin/sh\n"), ("group", "parmix:x:0:\n"):
        (cluster.dir / file).write_text(line + Path("/etc", file).read_text())
        subprocess.run(["mount", "--bind", cluster.dir / file, Path("/etc", file)], check=True)
    home = cluster.dir / "root/var/lib/parmix"
    home.mkdir(parents=True)
    (home / "node").symlink_to(cluster.dir / "n0")

    def may_upgrade():
        settings = {"DPKG_ROOT": str(cluster.dir / "root"), "PATH": f"{Path(cluster.parmix).parent}:{os.environ['PATH']}"}
        installed = cluster.ok("--version").out.split()[1]
        return subprocess.run(["sh", ROOT / "deploy/debian/preinst", "upgrade", installed], env=os.environ | settings).returncode == 0

    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    assert not may_upgrade()
    if not CONTROL:
        cluster.stop("n3")
        cluster.stop("n4")
    for name in "n0", "n1", "n2":
        cluster.ok("abort" if CONTROL else "give-up", name, "--round", round, "--reason", "Two bodies have withdrawn.")
    until("the first upgrade", may_upgrade, 60)
    cluster.upgrade()
    time.sleep(5)
    promise(may_upgrade(), "the package refuses to replace a program that no longer runs that round")
