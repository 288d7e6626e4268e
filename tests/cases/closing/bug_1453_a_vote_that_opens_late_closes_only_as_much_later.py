"""P22: "A round that opens late closes as much later", and "Nothing moves the cutoff without cause".

A general meeting's vote has `chair_closes_from`, and a latest `close` four hours on. An election of two minutes, on the same letters, is due just
after the chair can close. The chair closes some seconds after that. In the control the chair closes before it is due. No node has a fault.
"""

import json
import time

from rig import CONTROL, promise
from rig.life import Life

with Life(servers=9, witnesses=2, tolerate=3) as cluster:
    more = 'approve_by = "in 0s"\nchair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"\nauto_extend = "5m"'
    first, links = cluster.open_round("agm", cutoff="in 4h", more=more)
    register = cluster.register("agm")
    cluster.await_standing(register, first, "open")
    cluster.cast("agm", list(links.values())[:5])
    cluster.later("election", "agm", open="in 40s", cutoff="in 160s", more='auto_extend = "5m"')
    second = cluster.propose("election")
    cluster.approve(second)
    times = cluster.times("election")
    from_ms = json.loads((cluster.dir / "agm/manifest.json").read_text())["chair"]["from_ms"]
    time.sleep(max(0, (from_ms if CONTROL else times["open_ms"] + 1000) / 1000 - time.time()))
    print(cluster.ok("chair", "close", cwd="agm/chair").out)
    cluster.await_standing(register, second, "open")
    late_s = time.time() - times["open_ms"] / 1000
    time.sleep(3)
    moved_s = (cluster.status("n1", "election")["cutoff_ms"] - times["cutoff_ms"]) / 1000
    print(cluster.run("status", cwd="election").out)
    promise(moved_s <= late_s + 10, f"a vote of two minutes opened at most {late_s:.0f} s late, and its close has moved by {moved_s:.0f} s")
