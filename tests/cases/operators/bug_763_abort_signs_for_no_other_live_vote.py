"""Two votes with different letters are open. One body has approved only the first. The second must be aborted, and that
body's operator runs `parmix abort node`.

In the control they name the round.
"""

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.open_round("first", more='approve_by = "in 0s"')
    cluster.new("second", more='approve_by = "in 0s"')
    round = cluster.propose("second")
    cluster.approve(round, cluster.names[1:])
    cluster.await_standing(cluster.register("second"), round, "open")
    print(cluster.run("rounds", "n0"))
    print(cluster.run("abort", "n0", "--reason", "The second vote's letters went astray.", *["--round", round] * CONTROL))
    promise(not cluster.status("n1", "first")["abort_requests"], "the server has asked, for good, to abort the other vote")
