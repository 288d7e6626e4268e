"""734. A member is handed a paper ballot, and a candidate withdraws. The vote is aborted, and held again from a new folder.

The bodies have changed, and the old board is gone. In the control the same bodies hold it again, from its own folder.
"""

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, ELECTION
from rig.stories import Suspect

PAPER = AT_ONCE + "paper_ballots = 4\n"

with Suspect() as cluster:
    aborted, links = cluster.open_round("annual", more=PAPER, tail=ELECTION)
    assert "HAND OUT" in cluster.desk("annual", "paper", "7").out
    until("the withdrawal", lambda: cluster.run("withdraw", "Ann", cwd="annual", say="yes\n").code == 0)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)

    if CONTROL:
        folder, names = "annual", cluster.names
        assert cluster.run("propose", cwd=folder, say="yes\nyes\n").code == 1, "the candidate comes back"
        cluster.edit(folder, '"Ann", ', "")
        cluster.approve(cluster.propose(folder))
    else:
        folder, names = "again", cluster.new_bodies("federation-2", 5)
        for name in cluster.names:
            cluster.stop(name)
        cluster.later(folder, "annual", "federation-2", more=PAPER, tail=ELECTION)
        cluster.edit(folder, "The again vote", "Annual vote")
        cluster.edit(folder, '"Ann", ', "")
        said = cluster.pass_roll(folder, names, cluster.names[:4])
        print("It asks:", [line for line in said.text.splitlines() if "paper" in line or "withdr" in line])
    cluster.await_vote(folder, names)
    cast = cluster.vote(folder, links["7"], "--answer", "Bo", "--round", cluster.round_of(folder))
    print(cast)
    assert cast.code in (0, 3), cast
    promise(cast.code != 0, "a member who holds a paper ballot has a receipt too")
