"""One server falls silent before the close, and stays so. In the control none does, and nobody may be named."""

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    _, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", list(links.values())[:3])
    if not CONTROL:
        cluster.stop("n3")
    cluster.close("vote")
    blame = cluster.status("n0", "vote")["blamed"]
    promise(bool(blame) != CONTROL, f"the vote is over, and those who are blamed are {blame}")
