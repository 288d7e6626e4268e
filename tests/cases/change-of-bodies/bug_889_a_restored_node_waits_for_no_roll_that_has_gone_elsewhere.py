"""A node approves a successor and is restored. That vote never starts, and the roll passes to the next vote's successor."""

from rig import promise, until, within
from rig.life import Life
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 80m")
    cluster.approve(round := cluster.propose("autumn"), ["n5"])
    cluster.await_readiness(["n5"])
    Life.lose_disk(cluster, "n5", round)
    until("n5 to wait for the roll", lambda: b"only once the roll has passed" in cluster.ask("n5", "/readyz")[1])
    cluster.skip(3 * 3600)
    cluster.later("winter", "annual", "federation-2", open="in 4h", cutoff="in 5h")
    cluster.ok("propose", "--new-register", cwd="winter", say="yes\n")
    cluster.approve(cluster.round_of("winter"), names)
    assert Life.register(cluster, "winter") != Life.register(cluster, "autumn")
    for name in names:
        until("the successor to start", lambda name=name: cluster.get(name, cluster.path("winter") + "/v1/key"))
    cluster.await_readiness([name for name in names if name != "n5"])
    promise(within(40, lambda: cluster.get("n5", "/readyz")), f"it stays unready: {cluster.ask('n5', '/readyz')}")
