"""The roll passes to a register whose nodes have mostly been restored, so that its board can never start."""

from rig import promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.ok("issuer", "revoke", "5", cwd="annual")
    names = cluster.replace_two_servers()
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(attempt := cluster.propose("autumn"), names)
    until("those that stay to sign", lambda: "have signed: n2, n3 can" in cluster.run("propose", cwd="autumn").text)
    cluster.wipe(restored := ["n1", "n5", "n6"], attempt)
    for name in restored:
        cluster.start(name)
    until("the last signature", lambda: cluster.hand_over("n2").code == 0)
    assert "NOT passed" not in cluster.ok("propose", cwd="autumn", say="yes\n").text or cluster.round_of("autumn") != attempt
    assert not within(10, lambda: cluster.has_started("autumn"))

    # The bodies that left are needed no more.
    cluster.stop("n2")
    cluster.stop("n3")
    cluster.ok("propose", "--new-register", cwd="autumn", say="yes\n")
    cluster.approve(cluster.round_of("autumn"), names)
    promise(within(60, lambda: cluster.has_started("autumn")), "the roll is lost with a board that never started")
    cluster.skip(4400)
    cluster.await_opening("autumn")
    promise(cluster.counts("autumn", links["1"]) and not cluster.counts("autumn", links["5"]), "the roll has changed")
    promise(within(60, lambda: all(cluster.get(name, "/readyz") for name in names)), f"unready: {[cluster.ask(name, '/readyz') for name in names]}")
