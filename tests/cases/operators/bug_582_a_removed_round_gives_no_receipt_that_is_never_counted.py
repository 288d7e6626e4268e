"""Every body removes an approved round before it opens, as the operator's guide says. Its opening time then comes.

The control removes nothing.
"""

import time

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("vote", members=3, open="in 20m", cutoff="in 1h")
    register = cluster.register("vote")
    until("the key", lambda: cluster.status("n1", "vote").get("phase") == "ready", 60)
    if not CONTROL:
        for name in cluster.names:
            said = cluster.run("retire", name, "--round", round, "--unfinished", "--remove")
        print("retire:", said)
        time.sleep(6)
    cluster.skip(1300)
    within(20, lambda: cluster.standing(register, round) == "open")
    votes = [cluster.vote("vote", link, "--patience", 15) for link in links.values()]
    receipts = sum(said.code == 0 for said in votes)
    print(f"{receipts} receipts; the last member read: {votes[-1]}")
    if receipts:
        if not CONTROL:
            for name in cluster.server_names:
                print("abort:", cluster.attempt(30, "abort", name, "--round", round, "--reason", "It was called off."))
        cluster.skip(3700)
        end = cluster.attempt(60, "finish", cwd="vote")
        print("finish:", str(end)[-500:], "\nthe board:", cluster.standing(register, round))
        promise(end.code in (0, 5), f"{receipts} ballots have receipts, and their round is neither counted nor aborted")
