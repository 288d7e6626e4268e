"""core-1. Under strict_secrecy, T servers lose their disks while a meeting's vote is open, and are restored as the guides say.

In the control they only start again. NINE=1 plays it with nine servers, of which three are restored in turn.
"""

import os

from rig import CONTROL, promise, within
from rig.life import Life

with Life(9, 2, 3) if os.environ.get("NINE") else Life(3, 2, 1) as cluster:
    series, links = cluster.open_meeting("congress", members=3, more="strict_secrecy = true")
    register, round = cluster.register("congress"), cluster.call("congress", "Motion 1")
    cluster.await_standing(register, round, "open")
    assert all(cluster.vote_in(round, link).code == 0 for link in links.values())
    for name in cluster.server_names[-cluster.tolerate :]:
        if CONTROL:
            cluster.stop(name)
            cluster.start(name)
        else:
            cluster.lose_disk(name)
        cluster.approve_series(series, [name])
        cluster.await_board(register)
    cluster.ok("chair", "close", cwd="congress/chair")
    end = cluster.attempt(45, "chair", "result", cwd="congress/chair")
    print("result:", str(end)[-400:])
    if end.code is None:
        for name in cluster.server_names:
            print("abort:", cluster.run("abort", name, "--round", round, "--reason", "It does not end."))
    promise(
        end.code in (0, 5) or within(5, lambda: cluster.standing(register, round) == "aborted"),
        "with every node up and honest, a vote with three receipts is not counted, and cannot be aborted",
    )
