"""After a meeting, two bodies leave. The nodes that stay start again, and the chair asks for vote 1 once more.

In the control the leavers' nodes still run.
"""

from rig import CONTROL, promise, until
from rig.life import Life
from rig.operator import Bodies

STAYING = ["n0", "n1", "n2"]


class Changing(Life, Bodies):
    pass


with Changing() as cluster:
    _, links = cluster.open_meeting("congress")
    first = cluster.hold("congress", "Motion 1", links)
    cluster.ok("chair", "result", cwd="congress/chair")
    cluster.await_retirement(first)
    for name in STAYING:
        cluster.ok("end-series", name)
    until("the prekeys to go", lambda: not list(cluster.dir.glob("n?/registers/*/secrets/*")))
    cluster.make_node("n5", 5)
    cluster.make_node("n6", 6, is_witness=True)
    federation = cluster.make_federation("federation-2", STAYING + ["n5"], ["n6"])
    for name in STAYING + ["n5", "n6"]:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "congress", more='federation = "../federation-2"')
    cluster.approve(cluster.propose("autumn"), STAYING + ["n5", "n6"])
    assert cluster.hand_over("n4", "congress").code == 0
    until("the successor to start", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))

    for name in STAYING + ["n3", "n4"] * (not CONTROL):
        cluster.stop(name)
    for name in STAYING:
        cluster.start_port(name)
    said = cluster.attempt(30, "chair", "result", "1", cwd="congress/chair")
    promise(said.code == 0, f"the nodes serve the record, and `chair result 1` does not show it: {said}")
