"""An operator copies a blob, whose name looks like an id, into `rounds` by mistake. In the control it has a plain name."""

from rig import CONTROL, promise, within
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.open_round("vote")
    cluster.stop("n0")
    (cluster.dir / "n0/rounds" / ("blob" if CONTROL else "ab" * 32)).write_text("litter")
    cluster.start("n0")
    promise(within(30, lambda: cluster.get("n0", "/readyz")), f"a stray file keeps the node unready: {cluster.ask('n0', '/readyz')}")
