"""Bug 881 in a second change of bodies. The first federation had approved and aborted a vote that lay far ahead. In the control it had none."""

import re

from rig import CONTROL, promise, until, within
from rig.life import Life
from rig.operator import Bodies

with Bodies() as cluster:
    if not CONTROL:
        late, _ = cluster.open_round("late", open="in 100h", cutoff="in 101h", more='approve_by = "in 99h"')
        for name in "n0", "n1", "n2":
            cluster.run("abort", name, "--round", late, "--reason", "The bodies change.")
        cluster.await_retirement(late)
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    second = cluster.change_bodies("autumn", "annual", cutoff="in 2h")
    cluster.skip(7400)
    names = ["n0", "n1", "n2", "n5", "n4"]
    cluster.await_retirement(second, names)
    register = Life.register(cluster, "autumn")
    cluster.make_node("n6", 6)
    third = cluster.make_federation("federation-3", ["n0", "n1", "n2", "n6"], ["n4"])
    for name in "n0", "n1", "n2", "n6", "n4":
        cluster.rejoin(name, "federation-3", third)
    cluster.await_readiness()
    cluster.stop("n5")
    Life.lose_disk(cluster, "n0")

    def serves_the_records():
        for id in re.findall(r"run `parmix approve --round (\w+)`", cluster.ask("n0", "/readyz")[1].decode()):
            cluster.run("approve", "n0", "--round", id, say="yes\n")
        return cluster.status("n0", "annual").get("mirror", {}).get("state") == "verified" and Life.board(cluster, register, "n0").get("trouble")

    print(until("n0 to have the record again", serves_the_records, 100))
    promise(not within(30, lambda: cluster.get("n0", "/readyz")), "a node that cannot vote on the board with the roll invites the next restore")
    print(cluster.ask("n0", "/readyz"))
