"""core-5. After a change of bodies, all nodes are away for 8 s while the desk reissues a code.

In the control the bodies have not changed, and the outage is the same.
"""

import threading

from rig import CONTROL, promise, until
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("annual", members=3, more="reissues = 3")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    for name in (names := cluster.names):
        until("the retirement", (cluster.dir / name / "rounds" / round / "retired").exists)
    more = 'approve_by = "in 0s"\nreissues = 3'
    if not CONTROL:
        cluster.make_node("n5", 5)
        names, more = ["n0", "n1", "n2", "n5", "n4"], more + '\nfederation = "../federation-2"'
        federation = cluster.make_federation("federation-2", names[:4], names[4:])
        for name in names:
            if name in cluster.running:
                cluster.stop(name)
            cluster.join(name, "federation-2", federation)
            cluster.start(name)
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h", more=more)
    cluster.approve(round := cluster.propose("autumn"), names)
    cluster.await_standing(cluster.register("autumn"), round, "approved")
    cluster.ok("issuer", "reissue", 1, cwd="annual")

    for name in names:
        cluster.stop(name)
    (back := threading.Timer(8, lambda: [cluster.start(name) for name in names])).start()
    said = cluster.run("issuer", "reissue", 2, cwd="annual")
    back.join()
    print("reissue:", str(said)[:300])
    promise(said.code in (0, 4), "in a short outage the desk fails for want of a file that it never had, and does not wait or say try again")
