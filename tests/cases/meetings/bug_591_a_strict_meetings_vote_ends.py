"""Under strict_secrecy, one of three servers is down from before the series is approved until its first vote is open.

In the control it is back before the call.
"""

from rig import CONTROL, promise, until
from rig.life import Life

with Life(servers=3, witnesses=2) as cluster:
    cluster.new_meeting("congress", more="strict_secrecy = true")
    series, register = cluster.propose_series("congress"), cluster.register("congress")
    cluster.await_series("n0", series)
    cluster.stop("n0")
    cluster.approve_series(series)
    links = cluster.invite("congress")
    if CONTROL:
        cluster.start("n0")
    cluster.await_prekeys("congress", 3 if CONTROL else 2)
    called = cluster.run("chair", "call", "Motion 1", cwd="congress/chair")
    print("call:", called)
    if not CONTROL:
        cluster.start("n0")
    cluster.await_prekeys("congress", 3)
    if called.code != 0:
        cluster.call("congress", "Motion 1")
    round = until("the opening", lambda: [it["id"] for it in cluster.board(register)["rounds"] if it["standing"] == "open"])[0]
    for link in links.values():
        assert cluster.vote_in(round, link).code == 0
    cluster.ok("chair", "close", cwd="congress/chair")
    end = cluster.attempt(75, "chair", "result", cwd="congress/chair")
    print("result:", str(end)[-600:])
    if end.code is None:
        for name in cluster.server_names:
            print("abort:", cluster.run("abort", name, "--round", round, "--reason", "It does not end."))
    promise(
        end.code in (0, 5) or cluster.standing(register, round) == "aborted",
        "with every node up, a vote with four receipts is not counted, and cannot be aborted",
    )
