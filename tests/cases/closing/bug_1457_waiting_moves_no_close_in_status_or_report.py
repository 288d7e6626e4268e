"""P21: while the servers wait, "the close stays". Q6: "Waiting never moves the close". P55 and P69: status and report say nothing false.

Every node is paused for 8 s from the close on, so the servers wait. Nobody runs `extend`. In the control no node is paused.
"""

import re
import signal
import time

from rig import CONTROL, promises, until
from rig.life import Life
from rig.office import words_of


def clock(ms):
    return time.strftime("%T", time.gmtime(ms // 1000))


with Life(9, 2, 3) as cluster:
    _, links = cluster.open_round("vote", cutoff="in 40s", more='approve_by = "in 0s"\nauto_extend = "90m"')
    cluster.cast("vote", list(links.values())[:5])
    times = cluster.times("vote")
    time.sleep(times["close_ms"] / 1000 - time.time())
    if not CONTROL:
        cluster.signal(signal.SIGSTOP, *cluster.names)
        time.sleep(8)
        cluster.signal(signal.SIGCONT, *cluster.names)
        until("the waiting", lambda: cluster.status("n0", "vote")["cutoff_ms"] > times["cutoff_ms"])
        time.sleep(1)
    status = cluster.ok("status", cwd="vote").out.splitlines()[0]
    cluster.ok("finish", cwd="vote")
    report = words_of(next((cluster.dir / "vote").rglob("report.html")))
    print("the close:", clock(times["close_ms"]), "\nstatus:", status, "\nreport:", report[:700])
    in_status = re.search(r"close \w+ \S+ (\S+)", status)[1]
    promises(
        (in_status == clock(times["close_ms"]), f"the close was {clock(times['close_ms'])}, and `parmix status` gives {in_status}"),
        ("Close, as extended" not in report, "the scrutineer's report says that the close was extended"),
    )
