"""Under strict_secrecy, T servers are down from just after the proposal until just after the cutoff. Members cast in time.

In the control they stay up for long enough to approve.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise, until
from rig.life import Life

with Life(6, 1, 2) as cluster:
    cluster.new("vote", members=3, cutoff="in 45s", more='approve_by = "in 0s"\nstrict_secrecy = true\nauto_extend = "10m"')
    round = cluster.propose("vote")
    register, away = cluster.register("vote"), ["n4", "n5"]
    if not CONTROL:
        for name in away:
            cluster.stop(name)
    cluster.approve(round, list(cluster.running))
    links = cluster.invite("vote")
    if CONTROL:
        cluster.await_standing(register, round, "open")
        for name in away:
            cluster.stop(name)
    time.sleep(2)
    print("in the window:", cluster.ask("n1", "/readyz"), cluster.status("n1", "vote").get("waiting"))
    with ThreadPoolExecutor() as members:
        said = list(members.map(lambda link: cluster.vote("vote", link, "--patience", 60), links.values()))
    print(said[0])
    cluster.await_standing(register, round, "sealed", "aborted")
    for name in away:
        cluster.start(name)
        cluster.run("approve", name, "--round", round, say="yes\n")
    phase = until("the end", lambda: (it := cluster.status("n1", "vote").get("phase")) in ("published", "aborted") and it)
    print(cluster.run("status", cwd="vote"))
    promise(phase == "published" and all(it.code == 0 for it in said), f"with T servers down the vote never opened, and is {phase}")
