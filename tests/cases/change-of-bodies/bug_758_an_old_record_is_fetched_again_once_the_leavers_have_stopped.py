"""Two of five bodies are replaced, and stop their nodes. A server that stayed then has a finished round's `data` deleted,
as operator.md says for damage.

The control leaves the two running.
"""

import shutil

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    names = cluster.replace_two_servers()
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"), names)
    cluster.ok("hand-over", "n2", "--to", "annual/successor.json", say="yes\n")
    until("the successor to start", lambda: cluster.get("n5", cluster.path("autumn") + "/v1/key"))
    if not CONTROL:
        cluster.stop("n2")
        cluster.stop("n3")

    data = cluster.dir / "n0/rounds" / first / "data"
    cluster.stop("n0")
    shutil.rmtree(data)
    cluster.start("n0")
    promise(within(60, lambda: any(data.glob("blobs/*"))), "a minute later the node has fetched none of the record, which two peers hold")
