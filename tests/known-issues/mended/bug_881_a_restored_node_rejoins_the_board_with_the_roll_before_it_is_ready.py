"""The bodies have joined a new federation, and the old board still has the roll. The leaver is down, and a server is restored."""

import re

from rig import promise, until, within
from rig.life import Life
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    register = Life.register(cluster, "annual")
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.stop("n3")
    Life.lose_disk(cluster, "n0")

    def serves_the_record():
        for id in re.findall(r"run `parmix approve --round (\w+)`", cluster.ask("n0", "/readyz")[1].decode()):
            cluster.run("approve", "n0", "--round", id, say="yes\n")
        return cluster.status("n0", "annual").get("mirror", {}).get("state") == "verified"

    until("n0 to have the record again", serves_the_record)
    assert Life.board(cluster, register, "n0")["trouble"]
    promise(not within(15, lambda: cluster.get("n0", "/readyz")), "a node that cannot vote on the old board invites the next restore")
    promise(cluster.get("n1", "/readyz"), "a node that has lost nothing is unready")
    cluster.start("n3")
    promise(within(90, lambda: cluster.get("n0", "/readyz")), f"it stays unready: {cluster.ask('n0', '/readyz')}")
