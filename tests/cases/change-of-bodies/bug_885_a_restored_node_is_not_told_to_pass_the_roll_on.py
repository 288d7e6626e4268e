"""A body has not decided on a change of bodies when its node is restored. The change is then called off."""

from rig import promise, until, within
from rig.life import Life
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 4h", cutoff="in 5h", more='approve_by = "in 3h"')
    round, successor = cluster.propose("autumn"), Life.register(cluster, "autumn")[:12]
    cluster.approve(round, ["n0", "n1", "n4"])
    Life.lose_disk(cluster, "n5")

    def advice():
        said = cluster.ask("n5", "/readyz")[1].decode()
        return said if f"register {successor}" in said else None

    for said in until("the node's advice", advice), cluster.run("preflight", "n5").out:
        promise(f"parmix approve --round {successor}" not in said, f"the operator is told to approve: {said}")
        promise(f"parmix retire --round {successor} --remove" in said, f"no way out is named: {said}")
    for id in round, successor:
        cluster.ok("retire", "n5", "--round", id, "--remove")
    promise(within(30, lambda: cluster.get("n5", "/readyz")), f"that way out fails: {cluster.ask('n5', '/readyz')}")
