"""P22: "Nothing moves the cutoff without cause". Q4: a presence counts only if a credential in force signed it.

Six members have the ballot page open. The desk marks them for paper, in one command. Their pages go on saying `here`, and then
say `left`, as the shipped page does. Nothing fails. With --revoke the desk revokes them instead. In the control the desk does nothing.
"""

import sys
import time

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies
from rig.presence import presence, tell

ACT = "revoke" if "--revoke" in sys.argv else "paper"

with Bodies(servers=9, witnesses=2, tolerate=3) as cluster:
    round, links = cluster.open_round("vote", members=40, cutoff="in 75s", more=AT_ONCE + 'auto_extend = "90m"\npaper_ballots = 10')
    cluster.await_opening("vote")
    ids, path, cutoff_ms = list(links), cluster.path("vote"), cluster.times("vote")["cutoff_ms"]
    cluster.cast("vote", [links[it] for it in ids[:5]])
    in_the_hall = ids[10:16]

    def say(is_here):
        bodies = [presence(round, links[it], is_here) for it in in_the_hall]
        print("here" if is_here else "left", {tell(cluster, name, path, body, "127.0.0.1") for body in bodies for name in cluster.names[:4]})

    say(True)
    if not CONTROL:
        print(cluster.ok("issuer", ACT, *in_the_hall, cwd="vote", say="yes\n").out.strip())
    time.sleep(4)
    say(True)
    time.sleep(2)
    say(False)
    spare_s = cutoff_ms / 1000 - time.time()
    assert spare_s > 20, "the set-up was too slow"
    print(f"every page has said `left`, {spare_s:.0f} s before the cutoff")

    time.sleep(spare_s)
    is_sealed = within(20, lambda: cluster.status("n0", "vote")["phase"] != "intake")
    status = cluster.status("n0", "vote")
    print(*[line for line in cluster.log("n0").splitlines() if "silent" in line or "not well" in line], sep="\n")
    print(cluster.run("status", cwd="vote").out)
    missed = sum("have fallen silent" in cluster.log(name) for name in cluster.names)
    assert is_sealed or missed, "the seal is late for some other reason"
    moved_s = (status["cutoff_ms"] - cutoff_ms) / 1000
    promise(is_sealed, f"{missed} servers wait for members who cannot vote and have left. 20 s after the cutoff it has moved by {moved_s:.0f} s")
