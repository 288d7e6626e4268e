"""The folder `federation` is lost, with the organiser's key. The organiser follows changing-bodies.md.

In the control only the key's file is lost.
"""

import shutil

from rig import CONTROL, promise
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.hold("annual")
    (cluster.dir / "federation/organiser.key").unlink()
    if not CONTROL:
        shutil.rmtree(cluster.dir / "federation")
    cluster.make_federation("federation-2", cluster.names[:4], cluster.names[4:])
    said = cluster.run("new", "autumn", "--after", "annual")
    promise(said.code == 0, f"the next vote cannot be begun: {said}")
