"""Ten days after a vote, a node loses its disk, and is restored as the operator's guide says. So are two more, 15 days apart.

The organiser then holds a later vote on the same letters. In the control the losses come within a week of the first vote.
"""

import shutil
import time

from rig import CONTROL, DAY, promise, until, within
from rig.life import Life

with Life() as cluster:
    first, links = cluster.open_round("annual", members=3)
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    cluster.await_standing(register, first, "retired")
    left_out = []
    for name, day in zip(["n0", "n1", "n4"], [1, 3, 5] if CONTROL else [10, 25, 40], strict=False):
        cluster.skip(day * DAY)
        cluster.stop(name)
        shutil.rmtree(cluster.dir / name)
        assert cluster.restore(name, "identity").code == 0
        cluster.start(name)
        until("the register's proposal", (cluster.dir / name / "registers" / register).exists)
        time.sleep(8)
        print(name, "rounds:", cluster.run("rounds", name))
        print(name, "approve:", str(cluster.run("approve", name, "--round", register, say="yes\n"))[:90])
        if not within(15, lambda name=name: cluster.board(register, name).get("caught_up")):
            left_out.append(name)
        time.sleep(5)
        print(name, "readyz:", cluster.ask(name, "/readyz"))
    cluster.later("autumn", "annual", open="in 1000h", cutoff="in 1010h")
    cluster.approve(later := cluster.propose("autumn"))
    cluster.skip(1001 * 3600)
    has_opened = within(45, lambda: cluster.standing(register, later, "n2") == "open")
    print("the later vote is", cluster.standing(register, later, "n2"), *[cluster.ask(name, "/readyz") for name in ("n0", "n2")], sep="\n")
    promise(has_opened, "three nodes were restored 15 days apart, and the board takes no further vote")
    promise(not left_out, f"{left_out} could not rejoin the register between its rounds")
