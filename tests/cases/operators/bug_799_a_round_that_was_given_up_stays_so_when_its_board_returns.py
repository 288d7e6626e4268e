"""Two of five nodes are down in intake, and the bodies give the round up. The two return, and a new register is founded."""

from rig import promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    left, links = cluster.open_round("annual", more=AT_ONCE)
    cluster.cast("annual", [links["1"]])
    for name in "n3", "n4":
        cluster.stop(name)
    for name in "n0", "n1", "n2":
        cluster.ok("give-up", name, "--round", left, "--reason", "The board is down.")
    for name in "n3", "n4":
        cluster.start(name)
    cluster.later("again", "annual", open="in 70m", cutoff="in 5h")
    until("a proposal", lambda: cluster.run("propose", "--new-register", cwd="again", say="yes\n").code == 0)
    cluster.approve(cluster.round_of("again"))
    until("the new register", lambda: cluster.has_started("again"))

    def has_stopped_for_good():
        return all((cluster.status(name, "annual").get("stalled") or {}).get("for_good") for name in cluster.names)

    promise(within(20, has_stopped_for_good), f"the old round seems to go on: {cluster.status('n0', 'annual')}")
    promise(within(30, lambda: all(cluster.get(name, "/readyz") for name in cluster.names)), f"a node stays unready: {cluster.ask('n0', '/readyz')}")
