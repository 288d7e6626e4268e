"""A change of bodies is proposed. The organiser then runs `propose` once more in the folder of a vote from before it."""

from rig import promise
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("summer", "annual", open="in 2h", cutoff="in 3h")
    cluster.propose("summer")
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.propose("autumn")
    successor = cluster.dir / "annual/successor.json"
    assert successor.exists()
    print(cluster.run("propose", cwd="summer"))
    promise(successor.exists(), "the desks and the leaving bodies have lost successor.json")
