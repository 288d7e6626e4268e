"""Under strict_secrecy, a body approves a series and then declines it, before any call. Every node runs throughout.

The call must be refused, or its vote must end. The control leaves the declining out.
"""

import time

from rig import CONTROL, promise, until
from rig.life import Life

with Life(servers=3, witnesses=2) as cluster:
    series, links = cluster.open_meeting("congress", more="strict_secrecy = true")
    register = cluster.register("congress")
    time.sleep(2)
    if not CONTROL:
        said = cluster.run("retire", "n0", "--round", series, "--remove", say="yes\n")
        print("retire:", said)
        if said.code:
            print("again:", cluster.ok("retire", "n0", "--round", series, "--remove", "--unfinished", say="yes\n"))
        time.sleep(6)
    called = cluster.run("chair", "call", "Motion 1", cwd="congress/chair")
    print("call:", called)
    if called.code == 0:
        round = until("n1 to have the call", lambda: cluster.board(register)["rounds"])[0]["id"]
        cluster.await_standing(register, round, "open")
        for link in links.values():
            assert cluster.vote_in(round, link).code == 0
        cluster.ok("chair", "close", cwd="congress/chair")
        end = cluster.attempt(75, "chair", "result", cwd="congress/chair")
        print("result:", str(end)[-500:])
        if end.code is None:
            print("approve again:", cluster.run("approve", "n0", "--round", series, say="yes\n"))
            for name in cluster.server_names:
                print("abort:", cluster.run("abort", name, "--round", round, "--reason", "It does not end."))
        promise(end.code in (0, 5) or cluster.standing(register, round) == "aborted",
                "with every node up, a vote with four receipts is not counted, and cannot be aborted")
