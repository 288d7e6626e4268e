"""Under `strict_secrecy`, one server of three is gone for good before the close. In the control it stays."""

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies

with Bodies(servers=3, witnesses=2) as cluster:
    _, links = cluster.open_round("vote", more=AT_ONCE + "strict_secrecy = true")
    cluster.cast("vote", list(links.values())[:3])
    if not CONTROL:
        cluster.stop("n2")
    cluster.skip(3700)
    ends = within(20, lambda: cluster.status("n0", "vote").get("phase") in ("published", "aborted"))
    promise(ends, f"with T servers gone the round stays at {cluster.status('n0', 'vote').get('phase')}")
