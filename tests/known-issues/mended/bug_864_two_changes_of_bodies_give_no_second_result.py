"""A first vote is aborted, and held again with other bodies, which gives its result. The bodies change once more, and `--replaces`
names the aborted round again. Every board answers. In the control the bodies do not change again."""

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    aborted, links = cluster.open_round("annual", more=AT_ONCE)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)

    def hold_again(folder, federation, names, begins, ends, **plan):
        cluster.later(folder, "annual", federation, **plan)
        said = cluster.run("propose", "--replaces", aborted, cwd=folder, say="yes\nyes\n")
        print(folder, "exits", said.code, [it for it in said.text.splitlines() if it.startswith(("WARNING", "error", "This holds"))])
        if said.code:
            return None
        cluster.approve(round := cluster.round_of(folder), names)
        if not within(25, lambda: cluster.get("n0", cluster.path(folder) + "/v1/key")):
            return None
        cluster.skip(begins)
        for link in list(links.values())[:3]:
            until("a ballot", lambda link=link: cluster.vote(folder, link, "--round", round).code == 0, 30)
        cluster.skip(ends)
        cluster.await_retirement(round, names)
        return cluster.get("n0", cluster.path(folder) + "/v1/result")

    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness(names)
    assert hold_again("second", "federation-2", names, 0, 3700)
    if not CONTROL:
        cluster.make_node("n6", 6)
        names = ["n0", "n1", "n2", "n6", "n4"]
        federation = cluster.make_federation("federation-3", names[:4], names[4:])
        for name in names:
            cluster.rejoin(name, "federation-3", federation)
        cluster.await_readiness(names)
    result = hold_again("third", "federation-2" if CONTROL else "federation-3", names, 4400, 7600, open="in 70m", cutoff="in 2h")
    promise(not result, "the vote has a second result")
