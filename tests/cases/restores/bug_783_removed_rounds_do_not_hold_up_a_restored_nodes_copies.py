"""All bodies remove every second one of eight finished votes. A node is then restored, and must copy the four records that are left.

The control removes none.
"""

import time

from rig import CONTROL, promise, until, within
from rig.life import Life
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("vote-0")
    rounds, register = [first], Life.register(cluster, "vote-0")
    for number in range(1, 8):
        folder = f"vote-{number}"
        cluster.later(folder, "vote-0", cutoff=f"in {number + 1}h")
        rounds.append(cluster.propose(folder))
        cluster.approve(rounds[-1])
        cluster.await_opening(folder)
        cluster.cast(folder, [links["1"], links["2"]])
        cluster.close(folder, 3600 * (number + 1) + 200)
        cluster.await_retirement(rounds[-1])
    kept, rounds = rounds[1::2], rounds[::2]
    for name in [] if CONTROL else cluster.names:
        for round in rounds:
            cluster.ok("retire", name, "--round", round, "--remove")
    time.sleep(7)

    Life.lose_disk(cluster, "n0")
    until("the register", (cluster.dir / "n0/registers" / register / "register.json").exists)
    cluster.ok("approve", "n0", "--round", register, say="yes\n")
    has_all = within(100, lambda: all((cluster.dir / "n0/rounds" / round / "data/verdict.json").exists() for round in kept))
    print(cluster.ask("n0", "/readyz"), [len(list((cluster.dir / "n0/rounds" / round).glob("data/blobs/*"))) for round in kept])
    promise(has_all, "after 100 s the restored node has not copied four records of 7 kB")
