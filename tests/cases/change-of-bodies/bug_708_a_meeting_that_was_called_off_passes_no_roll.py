"""A change of bodies begins with a meeting. The bodies that stay approve it and then remove it, and only then do the newcomers approve.

In the control they also remove the successor register, which no guide says.
"""

import json

from rig import CONTROL, promise, until, within
from rig.life import Life
from rig.operator import Bodies

STAYING = ["n0", "n1", "n2"]


class Changing(Bodies, Life):
    pass


with Changing() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.make_node("n5", 5)
    cluster.make_node("n6", 6, is_witness=True)
    federation = cluster.make_federation("federation-2", STAYING + ["n5"], ["n6"])
    for name in STAYING + ["n5", "n6"]:
        cluster.rejoin(name, "federation-2", federation)
    cluster.new_meeting("autumn", after="annual", more='federation = "../federation-2"')
    series = cluster.propose_series("autumn")
    old, new = cluster.register("annual"), cluster.register("autumn")

    def signers(role):
        entries = json.loads(cluster.get("n0", f"/v1/lines/{old}"))
        return [one["key"] for entry in entries for one in entry["endorsements"] if one["role"] == role]

    cluster.approve_series(series, STAYING)
    until("those that stay to say that they are ready", lambda: len(signers("successor")) == 3)
    for name in STAYING:
        for id in [series, new][: 1 + CONTROL]:
            cluster.ok("retire", name, "--round", id, "--remove", "--unfinished")
    cluster.approve_series(series, ["n5", "n6"])
    until("n0 to hear that the newcomers are ready", lambda: len(signers("successor")) >= 4)
    promise(not within(15, lambda: signers("predecessor")), "a node signs the roll away, after its body has called the change off")
