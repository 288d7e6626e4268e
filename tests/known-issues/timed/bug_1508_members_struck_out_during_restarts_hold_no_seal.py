"""P22: "Nothing moves the cutoff without cause". Bugs 1454 and 1455 together.

Six members have the ballot open, and the desk marks them for paper while two servers are being restarted. Later the same happens to six others, and two
other servers. Their pages then say `left`. Never more than two nodes are down, and all are back over 30 s before the close.
In the control the desk acts before each restart.
"""

import time

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies
from rig.presence import presence, tell

with Bodies(servers=9, witnesses=2, tolerate=3) as cluster:
    more = AT_ONCE + 'auto_extend = "90m"\nclosing_period = "5s"\npaper_ballots = 15'
    round, links = cluster.open_round("vote", members=60, cutoff="in 90s", more=more)
    cluster.await_opening("vote")
    ids, path, times = list(links), cluster.path("vote"), cluster.times("vote")
    cluster.cast("vote", [links[it] for it in ids[:5]])

    def say(group, is_here):
        return {tell(cluster, name, path, presence(round, links[it], is_here), "127.0.0.1") for it in group for name in cluster.names[:4]}

    def mark(group):
        cluster.ok("issuer", "paper", *group, cwd="vote", say="yes\n")

    for pair, group in (("n5", "n6"), ids[10:16]), (("n7", "n8"), ids[20:26]):
        assert say(group, True) == {204}
        time.sleep(3)
        if CONTROL:
            mark(group)
            time.sleep(4)
        for name in pair:
            cluster.running[name].terminate()
            cluster.running.pop(name).wait()
        if not CONTROL:
            mark(group)
        for name in pair:
            cluster.start(name)
        cluster.await_readiness(pair)
        say(group, False)
        time.sleep(5 if pair[0] == "n5" else 0)
    spare_s = times["close_ms"] / 1000 - time.time()
    assert spare_s > 35, "the set-up was too slow"

    time.sleep(times["cutoff_ms"] / 1000 - time.time())
    is_sealed = within(20, lambda: cluster.status("n0", "vote")["phase"] != "intake")
    missed = [name for name in cluster.names if "have fallen silent" in cluster.log(name)]
    print(f"every node was ready {spare_s:.0f} s before the close; these miss members: {missed}")
    assert is_sealed or missed, "the seal is late for some other reason"
    moved_s = (cluster.status("n0", "vote")["cutoff_ms"] - times["cutoff_ms"]) / 1000
    promise(is_sealed, f"the servers wait for members who cannot vote. 20 s after the cutoff it has moved by {moved_s:.0f} s")
