"""One node's clock is a minute ahead, during a meeting's hours. In the control a vote is open, too."""

import re

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    cluster.open_meeting("congress")
    cluster.stop("n0")
    (cluster.dir / "fast").write_text("60000")
    cluster.start("n0", before=["sh", "-c", 'exec "$0" serve n0 --clock-offset-file fast'])
    if CONTROL:
        cluster.call("congress", "Motion 1")
    has_series = within(20, lambda: re.search(rb"^parmix_clock_(wrong|seconds)", cluster.get("n0", "/metrics"), re.M))
    print(cluster.ask("n0", "/readyz"))
    promise(has_series, "between a meeting's votes ClockOff has nothing to fire on")
    promise(within(60, lambda: b"\nparmix_clock_wrong 1" in cluster.get("n0", "/metrics")), "the node takes its clock for right")
    cluster.stop("n3")
    is_short = within(30, lambda: re.search(rb"^parmix_meeting_has_no_spare_node\S* 1", cluster.get("n1", "/metrics"), re.M))
    promise(is_short, "between a meeting's votes NoNodeToSpare has nothing to fire on")
