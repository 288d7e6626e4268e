"""Every body is replaced. The old nodes have stopped for good, and all but one have only their identities left."""

from rig import promise, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.copy("annual", "backup")
    cluster.ok("issuer", "revoke", "5", cwd="annual")
    cluster.later("early", "backup", open="in 70m", cutoff="in 5h")
    said = cluster.run("propose", "--new-register", cwd="early", say="yes\n")
    promise(said.code == 1 and "another copy of this desk" in said.err, f"a stale copy of the desk founds a register: {said}")
    cluster.stop_all()
    cluster.wipe(["n1", "n2", "n3", "n4"])
    names = [f"n{number}" for number in range(5, 9)]
    for number, name in enumerate(names, 5):
        cluster.make_node(name, number)
    federation = cluster.make_federation("federation-2", names, [])
    for name in names:
        cluster.rejoin(name, "federation-2", federation)

    cluster.later("stale", "backup", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(cluster.propose("stale"), names)
    said = cluster.hand_over("n0", "backup")
    promise(said.code == 1 and "lacks 1 of the changes" in said.err, f"a node signs a list without a revocation that it knows: {said}")

    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"), names)
    for name in "n0", "n1", "n4":
        said = cluster.hand_over(name)
        promise(said.code == 0, f"{name} cannot sign without the old board: {said}")
    promise(not within(15, lambda: cluster.has_started("autumn", "n5")), "the new register starts with too few of the old nodes' signatures")
    assert cluster.hand_over("n2").code == 0
    promise(within(60, lambda: cluster.has_started("autumn", "n5")), "the new register does not start")
    cluster.skip(4400)
    cluster.await_opening("autumn")
    promise(not cluster.has_started("stale", "n5"), "two registers of one line run")
    promise(cluster.counts("autumn", links["1"]) and not cluster.counts("autumn", links["5"]), "the roll has changed")
    # No old node has answered, so only a person can say which copy of the desk was used last.
    said = cluster.run("issuer", "reissue", "7", cwd="annual")
    promise(said.code == 1 and "take-over" in said.err, f"a copy for which nobody has vouched is in charge: {said}")
    cluster.ok("issuer", "take-over", cwd="annual", say="yes\n")
    cluster.ok("issuer", "reissue", "7", cwd="annual")
    cluster.close("autumn", 5.1 * 3600)
    cluster.ok("finish", cwd="autumn")
