"""P22: "A round that opens late closes as much later". The operators extend a vote by four hours, so that an election of two minutes on the same letters
must wait. Some seconds after the election is due, they abort the first vote. In the control they abort it before the election is due.
"""

import time

from rig import CONTROL, promise, until
from rig.life import Life

with Life() as cluster:
    first, links = cluster.open_round("agm", cutoff="in 45s", more='approve_by = "in 0s"\nauto_extend = "5m"')
    register = cluster.register("agm")
    cluster.await_standing(register, first, "open")
    cluster.later("election", "agm", open="in 50s", cutoff="in 170s", more='auto_extend = "5m"')
    second = cluster.propose("election")
    cluster.approve(second)
    times = cluster.times("election")
    new = time.strftime("%Y-%m-%d %H:%M:%S[UTC]", time.gmtime(time.time() + 4 * 3600))
    for name in cluster.names[:3]:
        cluster.run("extend", name, "--round", first, "--until", new, say="yes\n")
    until("the extension", lambda: cluster.status("n1", "agm")["cutoff_ms"] > times["cutoff_ms"], 20)
    time.sleep(0 if CONTROL else max(0, times["open_ms"] / 1000 + 3 - time.time()))
    for name in cluster.names[:3]:
        cluster.ok("abort", name, "--round", first, "--reason", "A mistake in the wording", say="yes\n")
    cluster.await_standing(register, second, "open")
    late_s = time.time() - times["open_ms"] / 1000
    time.sleep(3)
    moved_s = (cluster.status("n1", "election")["cutoff_ms"] - times["cutoff_ms"]) / 1000
    promise(moved_s <= late_s + 10, f"a vote of two minutes opened at most {late_s:.0f} s late, and its close has moved by {moved_s:.0f} s")
