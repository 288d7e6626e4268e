"""A candidate withdraws, and the vote is aborted. The old nodes stop, and the vote is written anew for other bodies.

In the control the vote has its result instead, and the old nodes run, so next year's vote of that title may have the candidate again.
"""

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, ELECTION
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.open_round("annual", more=AT_ONCE, tail=ELECTION)
    until("the withdrawal", lambda: cluster.run("withdraw", "Ann", cwd="annual", say="yes\n").code == 0)
    if CONTROL:
        assert cluster.vote("annual", links["1"], "--answer", "Bo").code == 0
        cluster.close("annual", 3700)
        cluster.await_retirement(first)
    else:
        cluster.abort(first)
    cluster.new_bodies("federation-2", 5)
    for name in [] if CONTROL else cluster.names:
        cluster.stop(name)
    cluster.later("again", "annual", "federation-2", open="in 2h", cutoff="in 3h", tail=ELECTION)
    cluster.edit("again", "The again vote", "Annual vote")
    if not CONTROL:
        said = cluster.run("propose", cwd="again", say="yes\nyes\n")
        promise(said.code == 1 and '"Ann" has withdrawn' in said.err, f"a candidate who has withdrawn stands again: {said}")
        cluster.edit("again", '"Ann", ', "")
    cluster.propose("again")
