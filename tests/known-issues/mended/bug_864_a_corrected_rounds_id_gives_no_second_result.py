"""A first vote is corrected, aborted, and held again with other bodies, which gives its result. `--replaces` then names the round
from before the correction. Every board answers. In the control it names the aborted one."""

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    corrected, links = cluster.open_round("annual", more=AT_ONCE, open="in 10m")
    cluster.edit("annual", "in 10m", "in 20m")
    cluster.approve(aborted := cluster.propose("annual"))
    until("the key", lambda: cluster.get("n0", cluster.path("annual") + "/v1/key"))
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)

    def hold_again(id, folder, federation, names, begins, ends, **plan):
        cluster.later(folder, "annual", federation, **plan)
        said = cluster.run("propose", "--replaces", id, cwd=folder, say="yes\nyes\n")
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
    assert hold_again(aborted, "second", "federation-2", names, 0, 3700)
    result = hold_again(aborted if CONTROL else corrected, "third", "federation-2", names, 4400, 7600, open="in 70m", cutoff="in 2h")
    promise(not result, "the vote has a second result")
