"""One body declines a later vote, and three approve it. Once it is open, the first and two of the others want it aborted.

In the control the first body has approved it too.
"""

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    _, links = cluster.open_round("annual", members=3)
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    cluster.later("autumn", "annual", open="in 1h", cutoff="in 2h")
    round = cluster.propose("autumn")
    if not CONTROL:
        cluster.decline("n0", round)
    cluster.approve(round, cluster.names if CONTROL else cluster.names[1:])
    cluster.await_standing(register, round, "open")
    for name in "n0", "n1", "n2":
        print(name, cluster.run("abort", name, "--round", round, "--reason", "The question is out of order."))
    promise(within(10, lambda: cluster.standing(register, round) == "aborted"), "three of four servers cannot abort a round")
