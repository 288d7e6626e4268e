"""After a vote, the desk's folder is copied with `cp -al`, as backups by hard links are. The copy is later destroyed with `forget`.

In the control it is made with `cp -a`.
"""

import subprocess

from rig import CONTROL, promise
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.ok("finish", cwd="annual")
    cluster.await_retirement(first)
    cluster.desk("annual", "reissue", "4")
    subprocess.run(["cp", "-a" if CONTROL else "-al", "annual", "monday"], cwd=cluster.dir, check=True)
    assert cluster.show("forget", "--everything", cwd="monday", say="yes\nyes\n").code == 0
    zeroed = [str(file.relative_to(cluster.dir)) for file in (cluster.dir / "annual").rglob("*") if file.is_file() and set(file.read_bytes()) == {0}]
    said = cluster.show("issuer", "reissue", "5", cwd="annual")
    promise(said.code == 0, f"the desk in charge can change nothing any more. These files are zeros: {zeroed}")
