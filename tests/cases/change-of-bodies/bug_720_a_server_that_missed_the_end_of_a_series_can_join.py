"""core-7. Server n0 is down while the bodies end a series and change. It stays, and is back after n3 and n4 have left.

In the control those two keep their nodes running.
"""

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress", members=3)
    register = cluster.register("congress")
    def prekeys(name):
        return list((cluster.dir / name / "registers" / register).glob("secrets/*"))
    cluster.await_standing(register, cluster.hold("congress", "Motion 1", links), "retired", name="n0")
    cluster.stop("n0")
    for name in "n1", "n2", "n3":
        cluster.ok("end-series", name, say="yes\n")
    until("the prekeys to go", lambda: not prekeys("n1") and not prekeys("n2"))

    cluster.make_node("n5", 5)
    cluster.make_node("n6", 6, is_witness=True)
    federation, names = cluster.make_federation("federation-2", ["n0", "n1", "n2", "n5"], ["n6"]), ["n1", "n2", "n5", "n6"]
    for name in names:
        if name in cluster.running:
            cluster.stop(name)
        cluster.join(name, "federation-2", federation)
        cluster.start(name)
    cluster.later("autumn", "congress", open="in 3h", cutoff="in 4h", more='federation = "../federation-2"')
    cluster.approve(round := cluster.propose("autumn"), names)
    for name in "n3", "n4":
        cluster.ok("hand-over", name, "--to", "congress/successor.json", say="yes\n")
    cluster.await_standing(cluster.register("autumn"), round, "approved")
    for name in [] if CONTROL else ["n3", "n4"]:
        cluster.stop(name)

    cluster.start("n0")
    cluster.await_standing(register, series, "ended", name="n0")
    within(20, lambda: not prekeys("n0"))
    cluster.stop("n0")
    joined = cluster.run("join", "n0", "--federation", "federation-2/federation.json", "--id", federation)
    print(f"n0 holds {len(prekeys('n0'))} prekeys. join:", str(joined)[:200])
    promise(joined.code == 0, "n0 has seen the series end, and can never join the new federation")
