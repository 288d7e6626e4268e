"""P22: nothing moves the cutoff without cause. Two plans on the same letters set no closing period, and no node has a fault. A vote of an hour is followed,
a minute after its close, by a short one. That cannot open in the first's closing period, so it must be refused, and then keeps the times
that the refusal allows. A vote whose own closing period would keep another shut is refused too.
In the control the first plan says `closing_period = "10s"`, which was the default of 0.6.0.
"""

import time

from rig import CONTROL, promise, promises, until, within
from rig.life import Life


def at(moment_s):
    return time.strftime("%Y-%m-%d %H:%M:%S[UTC]", time.gmtime(moment_s))


with Life() as cluster:
    close = int(time.time()) + 3700
    cluster.new("agm", cutoff=at(close), more='closing_period = "10s"' if CONTROL else "")
    cluster.edit("agm", "\ncutoff =", "\nclose =")
    first = cluster.propose("agm")
    cluster.approve(first)
    links, register = cluster.invite("agm"), cluster.register("agm")
    cluster.await_standing(register, first, "open")
    cluster.cast("agm", list(links.values())[:6])
    cluster.later("election", "agm", open=at(opening := close + 60), cutoff=at(close + 960))
    cluster.edit("election", "\ncutoff =", "\nclose =")
    if not CONTROL:
        said = cluster.run("propose", cwd="election", say="yes\n")
        promise(said.code == 1 and first[:12] in said.err, f"a vote that cannot open on time was proposed: {said}")
        cluster.edit("election", at(opening), at(opening := close + 300))
    second = cluster.propose("election")
    cluster.approve(second)
    until("the second vote's key", lambda: cluster.get("n1", cluster.path("election") + "/v1/key"))
    cluster.later("later", "agm", open=at(close + 9000), cutoff=at(close + 9600))
    cluster.propose("later")
    cluster.later("before", "agm", open=at(close + 5000), cutoff=at(close + 8940))
    cluster.edit("before", "\ncutoff =", "\nclose =")
    said = cluster.run("propose", cwd="before", say="yes\n")
    promise(said.code == 1 and "closing_period" in said.err, f"a vote that keeps an earlier proposal shut was proposed: {said}")

    cluster.skip(close - 2 - time.time())
    time.sleep(19)
    cluster.skip(opening - 2 - time.time())
    is_open = within(25, lambda: cluster.standing(register, second) == "open")
    moved_s = (cluster.status("n1", "election")["cutoff_ms"] - cluster.times("election")["cutoff_ms"]) / 1000
    print(cluster.run("status", cwd="election").out)
    promises((is_open, "the second vote is still shut 20 s after its opening"), (moved_s == 0, f"its close has moved by {moved_s:.0f} s"))
