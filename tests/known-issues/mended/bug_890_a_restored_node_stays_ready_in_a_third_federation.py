"""A server is restored in a second federation, which has gone on with new letters. The bodies then change again."""

import re

from rig import promise, until, within
from rig.life import Life
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.stop("n3")
    cluster.names = names
    cluster.new("second", open="in 70m", cutoff="in 2h", more=AT_ONCE + 'federation = "../federation-2"')
    cluster.approve(second := cluster.propose("second"), names)
    links = cluster.invite("second")
    cluster.skip(4300)
    cluster.await_opening("second")
    cluster.cast("second", list(links.values())[:3])
    cluster.close("second", 7400)
    cluster.await_retirement(second)
    Life.lose_disk(cluster, "n0")

    def serves_the_records(name):
        for id in re.findall(r"run `parmix approve --round (\w+)`", cluster.ask(name, "/readyz")[1].decode()):
            cluster.run("approve", name, "--round", id, say="yes\n")
        return all(cluster.status(name, vote).get("mirror", {}).get("state") == "verified" for vote in ("annual", "second"))

    until("n0 to have the records again", lambda: serves_the_records("n0"))
    cluster.await_readiness()
    cluster.make_node("n6", 6, True)
    third = cluster.make_federation("federation-3", ["n0", "n1", "n2", "n5"], ["n6"])
    for name in "n0", "n1", "n2", "n5", "n6":
        cluster.rejoin(name, "federation-3", third)
    cluster.await_readiness(["n1", "n2", "n5", "n6"])
    until("n0 to run the first board", lambda: serves_the_records("n0"))
    assert Life.board(cluster, Life.register(cluster, "annual"), "n0")["trouble"]
    promise(within(40, lambda: cluster.get("n0", "/readyz")), f"it is unready since it joined: {cluster.ask('n0', '/readyz')}")

    # The second federation's board has the roll now, so a restored node must still rejoin that one.
    cluster.stop("n4")
    Life.lose_disk(cluster, "n1")
    until("n1 to have the records again", lambda: serves_the_records("n1"))
    promise(not within(10, lambda: cluster.get("n1", "/readyz")), "a node that cannot vote on that board invites the next restore")
    cluster.start("n4")
    promise(within(90, lambda: cluster.get("n1", "/readyz")), f"it stays unready: {cluster.ask('n1', '/readyz')}")
