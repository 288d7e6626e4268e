"""A vote of 0.5.0 is open. One body had declined it, and its node runs it all the same. That body now installs 0.6.0.

With --down its node was down since the proposal instead. In the control the body had approved the vote.
The package's preinst runs in a root of this case's own.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from rig import CONTROL, ROOT, program, promises, until, within
from rig.operator import From05

with From05() as cluster:
    for file, line in ("passwd", "parmix:x:0:0::/:/bin/sh\n"), ("group", "parmix:x:0:\n"):
        (cluster.dir / file).write_text(line + Path("/etc", file).read_text())
        subprocess.run(["mount", "--bind", cluster.dir / file, Path("/etc", file)], check=True)
    (cluster.dir / "root/var/lib/parmix").mkdir(parents=True)
    (cluster.dir / "root/var/lib/parmix/node").symlink_to(cluster.dir / "n0")

    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h", more="")
    round = cluster.propose("autumn")
    until("the proposal", (cluster.dir / "n0/rounds" / round / "manifest.json").exists)
    if CONTROL:
        cluster.approve(round, ["n0"])
    elif "--down" in sys.argv:
        cluster.stop("n0")
    else:
        cluster.ok("retire", "n0", "--round", round, "--remove")
    cluster.approve(round, cluster.names[1:])
    until("the key", lambda: cluster.has_started("autumn", "n1"))
    cluster.skip(7300)
    cluster.await_opening("autumn")
    cluster.cast("autumn", [links["1"]])
    print(cluster.ok("rounds", "n0").out)

    settings = {"DPKG_ROOT": str(cluster.dir / "root"), "PATH": f"{Path(cluster.parmix).parent}:{os.environ['PATH']}"}
    package = subprocess.run(["sh", ROOT / "deploy/debian/preinst", "upgrade", "0.5.0"], env=os.environ | settings)
    if "n0" in cluster.running:
        cluster.stop("n0")
    cluster.parmix = str(program("parmix"))
    cluster.launch("n0")
    within(30, lambda: cluster.running["n0"].poll() is not None or cluster.get("n0", "/readyz"))
    time.sleep(5)
    runs, forged = cluster.running["n0"].poll() is None, cluster.log("n0").count("forged or malformed")
    ready = cluster.ask("n0", "/readyz")
    cluster.stop("n0")
    cluster.launch("n0")
    time.sleep(5)
    again = "runs" if cluster.running["n0"].poll() is None else cluster.log("n0").splitlines()[-1]
    promises(
        (package.returncode != 0, "the package lets the upgrade through while a vote of version 4 is open"),
        (not runs, f"0.6.0 runs beside it, says {ready}, and calls {forged} of its honest peers' messages forged. At its next start: {again}"),
    )
