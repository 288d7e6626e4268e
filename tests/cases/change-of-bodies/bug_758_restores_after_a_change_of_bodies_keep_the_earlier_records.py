"""A vote has ended, and one body is then replaced. Afterwards the nodes that stayed lose their disks, one at a time. Each is
restored as the guide says, approves every register that it is offered, and is ready before the next fails.

In the control the bodies stay as they are.
"""

import re
import shutil

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    if CONTROL:
        cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", more="")
        second = cluster.propose("autumn")
        cluster.approve(second)
    else:
        second = cluster.change_bodies("autumn", "annual")

    def serves(name):
        return cluster.get(name, cluster.path("annual") + "/v1/result")

    for name in "n0", "n1", "n2", "n4":
        cluster.stop(name)
        shutil.rmtree(cluster.dir / name)
        assert cluster.restore(name, second).code == 0
        cluster.start(name)
        until(f"{name} to rejoin", lambda name=name: cluster.status(name, "autumn").get("ready"))
        for register in re.findall(r"(\w{12}) +proposed +a register", cluster.ok("rounds", name).text):
            cluster.ok("approve", name, "--round", register, say="yes\n")
        within(15, lambda name=name: cluster.status(name, "annual").get("mirror", {}).get("state") == "verified")
        print(f"{name} is restored, and says {cluster.ask(name, '/readyz')}; the first vote is served by", list(filter(serves, cluster.running)))
    cluster.stop("n3")  # "A body that has left can stop its node. The others go on serving the earlier records."
    cluster.await_readiness()
    promise(any(map(serves, cluster.running)), "every node is ready, no two ever failed together, and none has the first vote's result or record")
