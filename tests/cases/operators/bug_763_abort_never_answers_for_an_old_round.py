"""A vote is aborted, and held anew with new letters. One body has not approved the new vote, which is open. That must be
aborted too, and each operator runs `parmix abort node`, as they did the first time.

In the control they name the round.
"""

import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.open_round("first", more='approve_by = "in 0s"')
    for name in "n0", "n1", "n2":
        cluster.ok("abort", name, "--reason", "The letters went astray.")
    cluster.new("second", more='approve_by = "in 0s"')
    round = cluster.propose("second")
    cluster.approve(round, cluster.names[1:])
    links = cluster.invite("second")
    cluster.await_standing(cluster.register("second"), round, "open")

    for name in "n1", "n2", "n0":
        said = cluster.run("abort", name, "--reason", "They did so again.", *["--round", round] * CONTROL)
        print(name, said)
    time.sleep(3)
    ballot = cluster.vote("second", links["1"])
    print("a member", ballot)
    promise(said.code != 0 or ballot.code != 0, "the deciding operator is told that the round is aborted, and it still gives receipts")
