"""After a change of bodies a new vote is open. A member runs `submit --url` where the last vote's receipt lies.

It must ask for --round, or cast in the new vote. The control holds the new vote with the same bodies.
"""

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:

    def submit(member, *more):
        (cluster.dir / member).mkdir(exist_ok=True)
        return cluster.run("submit", links[member], "--answer", "Yes", "--url", cluster.urls["n0"], *more, cwd=member)

    first, links = cluster.open_round("annual", more=AT_ONCE)
    assert submit("1").code == 0
    cluster.close("annual")
    cluster.await_retirement(first)
    if CONTROL:
        cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h")
        cluster.approve(second := cluster.propose("autumn"))
    else:
        second = cluster.change_bodies("autumn", "annual")
        cluster.stop("n3")
    cluster.skip(4400)
    cluster.await_opening("autumn")
    assert submit("3", "--round", second).code == 0

    voter, abstainer = submit("1"), submit("2")
    print(f"The old vote is {first:.12}, and the open one {second:.12}.\n{voter}\n{abstainer}")
    has_voted = '"voted"' in cluster.ok("issuer", "look-up", "1", "--json", cwd="annual").out
    promise(voter.code != 0 or has_voted, "`submit` ends well and shows a receipt, though the member has not voted in the open vote")
    promise(abstainer.code != 3, "`submit` says that voting has closed while the vote is open")
