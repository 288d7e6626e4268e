"""docs/promises.md P57: every node "verifies its own copy". CHANGELOG.md: "A node serves its old rounds".

Nodes of 0.3.0 verify a result, and are upgraded. The control only restarts them.
"""


from rig import CONTROL, OLD_PARMIX, promise, within
from rig.results import Votes

cluster = Votes()
new, cluster.parmix = cluster.parmix, OLD_PARMIX
with cluster:
    cluster.hold("vote", [["Yes"]] * 3)
    for name in cluster.names:
        cluster.wait_verified("vote", name)
    for name in cluster.names:
        cluster.stop(name)
    if not CONTROL:
        cluster.parmix = new
    for name in cluster.names:
        cluster.start(name)

    def states():
        return [cluster.status(name, "vote").get("mirror", {}).get("state") for name in cluster.names]

    promise(within(60, lambda: set(states()) == {"verified"}), f"a minute after the upgrade the result is provisional: {states()}")
