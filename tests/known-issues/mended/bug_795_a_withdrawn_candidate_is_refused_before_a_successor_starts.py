"""Ann withdraws. The vote is aborted, and proposed again without her, with other bodies. A correction has her again."""

from rig import promise, until
from rig.operator import Bodies

ELECTION = '[[question]]\ntitle = "Chair"\noptions = ["Ann", "Bo", "Cy"]\nseats = 1\n'

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", tail=ELECTION)
    cluster.approve(aborted := cluster.propose("autumn"))
    until("the withdrawal", lambda: cluster.run("withdraw", "Ann", cwd="autumn", say="yes\n").code == 0)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.edit("autumn", "../federation", "../federation-2")
    cluster.edit("autumn", '"Ann", ', "")
    cluster.propose("autumn")
    cluster.edit("autumn", '"Bo", ', '"Ann", "Bo", ')
    said = cluster.run("propose", cwd="autumn", say="yes\nyes\n")
    promise(said.code == 1 and "withdr" in said.err, f"a ballot with a withdrawn candidate goes to the bodies: {said.err}")
