"""Three nodes of five get back old copies of their disks, so the board forks. The server that holds the other side comes back, and
all nodes learn of the fork. In the control no disk goes back.
"""

import re
import shutil
import time

from rig import CONTROL, promises, within
from rig.operator import AT_ONCE
from rig.stories import Suspect

ROLLED_BACK = ["n0", "n1", "n2"]

with Suspect() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["1"], links["2"]])
    time.sleep(2)
    cluster.stop_all()
    for name in ROLLED_BACK:
        shutil.copytree(cluster.dir / name, cluster.dir / f"{name}.old")
    for name in cluster.names[:4]:
        cluster.start(name)
    cluster.cast("vote", [links["3"]])
    time.sleep(2)
    cluster.stop_all()
    for name in [] if CONTROL else ROLLED_BACK:
        shutil.rmtree(cluster.dir / name)
        (cluster.dir / f"{name}.old").rename(cluster.dir / name)
    for name in [*ROLLED_BACK, "n4"]:
        cluster.start(name)
    cluster.cast("vote", [links["4"]])
    cluster.start("n3")

    if within(20, lambda: all(cluster.get(name, cluster.path("vote") + "/v1/fork") for name in cluster.names)):
        time.sleep(15)
        cluster.show("status", cwd="vote")
        ready = [name for name in cluster.names if cluster.get(name, "/readyz")]
        alerts = [name for name in cluster.names if re.search(rb"^parmix_board_forked\S* 1", cluster.get(name, "/metrics"), re.M)]
        cast = cluster.vote("vote", links["5"])
        revoked = cluster.run("issuer", "revoke", "6", "--patience", "3", cwd="vote")
        promises(
            (revoked.code != 0, f"a change to the roll is confirmed on one side of the fork: {revoked}"),
            (not ready, f"{ready} know of the fork, and say that they are ready"),
            (alerts == cluster.names, f"only {alerts} raise an alert"),
            (cast.code == 4 and "has forked" in cast.text, f"nodes that know of the fork still give receipts, or the member is not told: {cast}"),
        )
    else:
        assert CONTROL, "the nodes have noticed no fork"
