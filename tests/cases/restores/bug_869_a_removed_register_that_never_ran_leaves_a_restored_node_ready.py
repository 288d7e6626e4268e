"""Every server declines a first vote, and tidies up by removing its register too. A node is then restored, and its operator does
what /readyz says. In the control they remove only the round, as in the cases of bug 818."""

import re
import time

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    cluster.new("mistake", more='approve_by = "in 0s"')
    round = cluster.propose("mistake")
    register = cluster.register("mistake")
    for name in cluster.names[:-1]:
        cluster.decline(name, round)
        if not CONTROL:
            print(cluster.run("retire", name, "--round", register, "--remove"))
    cluster.lose_disk("n0")
    # The witness still has the manifest, and passes it on.
    cluster.await_proposal("n0", round)
    time.sleep(20)
    print(ready := cluster.ask("n0", "/readyz"))
    for id in re.findall(r"run `parmix approve --round (\w+)`", ready[1].decode()) if ready[0] != 200 else ():
        print("approve exits", cluster.run("approve", "n0", "--round", id, say="yes\n").code)
        time.sleep(40)
    promise(within(20, lambda: cluster.get("n0", "/readyz")), f"a vote that all declined keeps it unready: {cluster.ask('n0', '/readyz')}")
