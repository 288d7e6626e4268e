"""Ann withdraws from the election of the chair. A correction then swaps two elections' titles.

She must not stand in that election again. The control proposes her again under the same titles.
"""

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

ELECTION = '[[question]]\ntitle = "{}"\ndescription = "{}"\noptions = {}\nseats = 1\n'


def elections(chair, treasurer):
    return ELECTION.format(chair, "The chair.", '["Ann", "Bo", "Cy"]') + ELECTION.format(treasurer, "The treasurer.", '["Bo", "Cy"]')


with Bodies() as cluster:
    cluster.open_round("vote", open="in 30m", more=AT_ONCE, tail=elections("Post 1", "Post 2"))
    until("the withdrawal", lambda: cluster.run("withdraw", "Ann", cwd="vote", say="yes\n").code == 0)

    plan = cluster.dir / "vote/round.toml"
    text = plan.read_text().replace("the agreement", "the new agreement")
    plan.write_text(text if CONTROL else text.replace(elections("Post 1", "Post 2"), elections("Post 2", "Post 1")))
    said = cluster.run("propose", cwd="vote", say="yes\n")
    print(said.code, said.err[-300:])
    if said.code == 0:
        for name in cluster.names:
            cluster.run("approve", name, "--round", cluster.round_of("vote"), say="yes\n")
        has_begun = within(15, lambda: cluster.status("n0", "vote"))
        promise(not has_begun or has_begun.get("withdrawn"), "a candidate who has withdrawn stands again")
