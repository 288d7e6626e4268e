"""P22: "Nothing moves the cutoff without cause". Faults are a cause only if over T, and in the closing period or the 30 s before.

Six members look at the ballot and put it away again, and later six others. Their pages say `here`, and then `left` to T + 1 running servers, which
all answer. The first time two servers are restarted meanwhile, and the second time two others. So never more than two nodes are down, and all are
back over 30 s before the close. In the control the same servers restart, but only after the pages have said `left`.
"""

import time

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies
from rig.presence import presence, tell

with Bodies(servers=9, witnesses=2, tolerate=3) as cluster:
    more = AT_ONCE + 'auto_extend = "90m"\nclosing_period = "5s"'
    round, links = cluster.open_round("vote", members=40, cutoff="in 80s", more=more)
    cluster.await_opening("vote")
    all_links, path, times = list(links.values()), cluster.path("vote"), cluster.times("vote")
    cluster.cast("vote", all_links[:5])

    def say(lookers, is_here):
        for link in lookers:
            body = presence(round, link, is_here)
            assert {tell(cluster, name, path, body, "127.0.0.1") for name in cluster.names[:4]} == {204}

    for pair, lookers in (("n5", "n6"), all_links[10:16]), (("n7", "n8"), all_links[20:26]):
        say(lookers, True)
        time.sleep(3)
        if CONTROL:
            say(lookers, False)
            time.sleep(3)
        for name in pair:
            cluster.running[name].terminate()
            cluster.running.pop(name).wait()
        if not CONTROL:
            say(lookers, False)
            time.sleep(1)
        for name in pair:
            cluster.start(name)
        cluster.await_readiness(pair)
        time.sleep(5 if pair[0] == "n5" else 0)
    spare_s = times["close_ms"] / 1000 - time.time()
    assert spare_s > 35, "the set-up was too slow"
    print(f"every page has said `left` and every node is ready, {spare_s:.0f} s before the close")

    time.sleep(times["cutoff_ms"] / 1000 - time.time())
    is_sealed = within(20, lambda: cluster.status("n0", "vote")["phase"] != "intake")
    status = cluster.status("n0", "vote")
    missed = [name for name in cluster.names if "have fallen silent" in cluster.log(name)]
    print("servers that miss members:", missed)
    print(cluster.run("status", cwd="vote").out)
    assert is_sealed or missed, "the seal is late for some other reason"
    moved_s = (status["cutoff_ms"] - times["cutoff_ms"]) / 1000
    promise(is_sealed, f"all servers wait for members who said that they had left. 20 s after the cutoff it has moved by {moved_s:.0f} s")
