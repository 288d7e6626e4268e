"""CHANGELOG.md: "Records ... of 0.3.0 still open. A node serves its old rounds". docs/promises.md P75 and P77.

A vote is held on 0.3.0, and the nodes are upgraded. The record.tar that a node then serves is given to that vote's
own audit page, and to the verifier of 0.3.0. The control only restarts the nodes.
"""

import io
import tarfile

from rig import CONTROL, OLD_PARMIX, promises, until
from rig.results import Votes, audit_saved, browser

cluster = Votes()
new, old = cluster.parmix, OLD_PARMIX
cluster.parmix = old
with cluster, browser() as page:
    round, _ = cluster.hold("vote", [["Yes"]] * 3)
    cluster.wait_verified("vote")
    for name in cluster.names:
        cluster.stop(name)
    cluster.parmix = old if CONTROL else new
    for name in cluster.names:
        cluster.start(name)
    archive = until("the record", lambda: cluster.get("n0", cluster.path("vote") + "/v1/record.tar"))
    tarfile.open(fileobj=io.BytesIO(archive)).extractall(cluster.dir)
    cluster.parmix = new
    cluster.ok("verify", "record", "--round", round)
    cluster.parmix = old
    said = cluster.run("verify", "record", "--round", round)
    text = audit_saved(page, cluster.dir / "vote/pages/audit.html", cluster.dir / "record")
    print(said.out[-200:], text[:500])
    promises(
        ("The count is right" in text, "the vote's own audit page refuses the record that the node serves"),
        (said.code == 0, "the verifier of 0.3.0 calls that record wrong"),
    )
