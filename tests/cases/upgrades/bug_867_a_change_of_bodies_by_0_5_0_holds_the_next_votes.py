"""0.5.0 changes the bodies, at the second attempt. This release holds the next vote, and then changes them again."""

from rig import promise, until, within
from rig.guards import link_in
from rig.operator import From05

with From05() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.ok("issuer", "revoke", "5", cwd="annual")
    cluster.copy("annual", "hall")
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 2h")
    cluster.propose("autumn")
    cluster.ok("issuer", "revoke", "4", cwd="hall")
    cluster.approve(second := cluster.propose("autumn"), names)
    until("the successor to start", lambda: cluster.has_started("autumn"))
    assert len(list((cluster.dir / "annual/successors").iterdir())) == 2
    reissued = link_in(cluster.ok("issuer", "reissue", "6", cwd="annual"))
    cluster.stop("n3")
    cluster.skip(4400)
    cluster.await_opening("autumn")
    assert cluster.counts("autumn", links["1"])
    cluster.close("autumn", 7400)
    cluster.await_retirement(second)
    cluster.upgrade()
    cluster.await_readiness()

    def hold(folder, federation, hours, void):
        cluster.later(folder, "annual", federation, open=f"in {hours}h", cutoff=f"in {hours + 1}h")
        said = cluster.ok("propose", cwd=folder, say="yes\n")
        cluster.approve(round := cluster.round_of(folder), names)
        until("the vote to start", lambda: cluster.has_started(folder))
        cluster.ok("issuer", "revoke", void[-1], cwd="annual")
        cluster.skip(hours * 3600 + 200)
        cluster.await_opening(folder)
        promise(cluster.counts(folder, links["1"]) and cluster.counts(folder, reissued), f"a code is lost in {folder}")
        promise(not any(cluster.counts(folder, links[id]) for id in void), f"a void code counts in {folder}")
        cluster.close(folder, hours * 3600 + 3800)
        cluster.ok("finish", cwd=folder)
        cluster.await_retirement(round)
        return "THE ROLL PASSES" in said.text

    promise(not hold("winter", "federation-2", 3, "4567"), "the register of 0.5.0 is not kept")
    cluster.make_node("n6", 6)
    names = ["n0", "n1", "n6", "n5", "n4"]
    federation = cluster.make_federation("federation-3", names[:4], names[4:])
    cluster.stop("n2")
    for name in names:
        cluster.rejoin(name, "federation-3", federation)
    assert hold("spring", "federation-3", 5, "45678")
    for vote in "annual", "autumn":
        promise(within(60, lambda vote=vote: cluster.get("n0", cluster.path(vote) + "/v1/result")), f"{vote} is not served")
