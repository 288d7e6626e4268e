"""After an upgrade, n1 is restored from identity.backup, and only one other server still keeps an old round.
In the control they all do."""

import shutil

from rig import CONTROL, promise, until, within
from rig.operator import Old

with Old() as cluster:
    round, _ = cluster.hold("vote", more="")
    result = cluster.path("vote") + "/v1/result"
    cluster.upgrade()
    until("the result", lambda: all(cluster.get(name, result) for name in cluster.names))
    cluster.stop_all()
    for name in ["n1"] if CONTROL else ["n1", "n2", "n3"]:
        shutil.rmtree(cluster.dir / name)
        assert cluster.restore(name, "identity").code == 0
    for name in cluster.names:
        cluster.start(name)
    until("n0's result", lambda: cluster.get("n0", result))
    promise(within(40, lambda: cluster.get("n1", result)), "a restored node never gets a round that another server serves")
