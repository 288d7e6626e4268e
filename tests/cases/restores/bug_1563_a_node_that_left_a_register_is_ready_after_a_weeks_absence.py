"""P52: after a reboot a node needs nothing from its operator. A body has removed a register. Its node is off while the others approve a meeting
on that register, and comes back nine days later. In the control it comes back after two days.
"""

import time

from rig import CONTROL, DAY, promise, until, within
from rig.life import Life
from rig.operator import AT_ONCE

with Life() as cluster:
    round, links = cluster.open_round("annual", more=AT_ONCE)
    cluster.cast("annual", list(links.values())[:3])
    cluster.close("annual")
    register = cluster.register("annual")
    for name in cluster.names:
        until("the round to be retired", (cluster.dir / name / "rounds" / round / "retired").exists)
    cluster.ok("retire", "n0", "--round", round, "--remove")
    cluster.ok("retire", "n0", "--round", register, "--remove", "--unfinished")
    until("n0 to leave the board", lambda: not (cluster.dir / "n0/registers" / register / "data").exists())
    cluster.stop("n0")

    cluster.new_meeting("congress", after="annual", open="in 2h")
    series = cluster.propose_series("congress")
    cluster.approve_series(series, cluster.names[1:])
    cluster.skip((2 if CONTROL else 9) * DAY)
    cluster.start("n0")
    until("n0 to hear of the meeting", (cluster.dir / "n0/series" / series / "proposal.json").exists)
    # A node hears its peers every ten seconds, and is ready until it has heard enough of them.
    time.sleep(12)
    promise(within(60, lambda: cluster.get("n0", "/readyz")), f"a sound node stays unready: {cluster.ask('n0', '/readyz')}")
