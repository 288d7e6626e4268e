"""A bare quorum approves a successor, and one newcomer is then gone for good. The other newcomer never approves.

The bodies call the change off, by founding a register with the old ones.
"""

from rig import promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.ok("issuer", "revoke", "5", cwd="annual")
    names = cluster.replace_two_servers()
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(attempt := cluster.propose("autumn"), ["n0", "n1", "n5", "n4"])
    until("those that stay to sign", lambda: "have signed: n2, n3 can" in cluster.run("propose", cwd="autumn").text)
    cluster.stop("n5")
    assert cluster.hand_over("n2").code == 0
    assert "NOT passed" not in cluster.ok("propose", cwd="autumn").text and not cluster.has_started("autumn")

    cluster.stop("n6")
    for name in "n0", "n1", "n4":
        cluster.ok("retire", name, "--round", attempt, "--remove", "--unfinished")
        cluster.rejoin(name, "federation", cluster.ids["federation"])
    cluster.edit("autumn", "federation-2", "federation")
    cluster.approve(cluster.propose("autumn"))
    promise(within(60, lambda: cluster.has_started("autumn")), "the roll stays with a board that does not start")
    cluster.skip(4400)
    cluster.await_opening("autumn")
    promise(cluster.counts("autumn", links["1"]) and not cluster.counts("autumn", links["5"]), "the roll has changed")
