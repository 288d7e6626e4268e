"""P61, P136: a later vote is corrected and held, and the bodies change. Its folder then comes from a backup of before the correction."""

from rig import promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 2h")
    cluster.approve(cluster.propose("autumn"))
    cluster.copy("autumn", "backup")
    cluster.edit("autumn", "the agreement", "the new agreement")
    cluster.approve(held := cluster.propose("autumn"))
    until("the key", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    cluster.skip(4400)
    cluster.await_opening("autumn")
    cluster.cast("autumn", list(links.values())[:3], "--round", held)
    cluster.close("autumn", 7500)
    cluster.await_retirement(held)

    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness(names)
    for old, new in ("../federation", "../federation-2"), ("in 2h", "in 4h"), ("in 70m", "in 3h"):
        cluster.edit("backup", old, new)
    said = cluster.run("propose", cwd="backup", say="yes\n")
    promise(said.code == 1 and held[:12] in said.err, f"a vote that has a result is proposed again: {said}")
