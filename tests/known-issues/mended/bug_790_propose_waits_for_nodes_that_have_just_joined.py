"""The nodes join a new federation, and start again a second after `propose` has begun. In the control they start before."""

import threading

from rig import CONTROL, promise
from rig.operator import Bodies

with Bodies() as cluster:
    round, _ = cluster.hold("annual")
    cluster.await_retirement(round)
    federation, names = cluster.second_federation()
    cluster.stop_all()
    for name in names:
        cluster.join(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    back = threading.Timer(1, lambda: [cluster.launch(name) for name in [*names, "n3"]])
    back.start()
    if CONTROL:
        back.join()
        cluster.await_readiness()
    print(said := cluster.run("propose", cwd="autumn", say="yes\nyes\n"))
    back.join()
    promise("too few of its servers answer" not in said.text, "propose did not wait for nodes that were starting")
