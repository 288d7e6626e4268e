"""A vote is held and published, and every body removes it. Someone then runs `status`. The control removes nothing."""

import time

from rig import CONTROL, promise
from rig.operator import Bodies

with Bodies() as cluster:
    round, _ = cluster.hold("vote")
    cluster.await_retirement(round)
    for name in [] if CONTROL else cluster.names:
        cluster.ok("retire", name, "--round", round, "--remove")
    time.sleep(7)
    print(said := cluster.run("status", cwd="vote"))
    promise("Not approved by" not in said.text, "`status` names bodies as not having approved a vote that all approved and held")
