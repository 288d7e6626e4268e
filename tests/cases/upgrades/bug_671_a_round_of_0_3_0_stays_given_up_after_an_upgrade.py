"""A round of 0.3.0 has lost its quorum, and a majority has given it up. The nodes are upgraded, and repeat their notices.

`status` must go on saying that it is given up. The control only restarts the nodes.
"""

import time

from rig import CONTROL, promise, until, within
from rig.operator import Old

SERVERS = ["n0", "n1", "n2"]

with Old() as cluster:

    def give_up():
        for name in SERVERS:
            until("the notice", lambda name=name: cluster.run("give-up", name, "--round", round, "--reason", "Two bodies have left.").code == 0)

    def is_given_up():
        return cluster.run("status", cwd="vote").code == 4

    round, links = cluster.open_round("vote")
    cluster.cast("vote", [links["1"]])
    cluster.stop("n3")
    cluster.stop("n4")
    give_up()
    until("the round to be given up", is_given_up)

    if CONTROL:
        cluster.stop_all()
        for name in SERVERS:
            cluster.start(name)
    else:
        cluster.upgrade()
    for name in SERVERS:
        until("the round to be served", lambda name=name: cluster.status(name, "vote"))
    give_up()
    at_first = within(30, is_given_up)
    print(cluster.run("status", cwd="vote"))
    time.sleep(15)
    print("After 15 s without a reader:", cluster.run("status", cwd="vote"))
    promise(at_first and is_given_up(), "a round that was given up is shown as taking ballots")
