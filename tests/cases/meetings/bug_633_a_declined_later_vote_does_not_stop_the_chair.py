"""During a meeting, a later vote on the same letters is proposed with a mistake. One body approves it before that is seen.
All then remove it, and approve its correction.

In the control they do not remove it.
"""

import time

from rig import CONTROL, promises
from rig.life import Life

with Life() as cluster:
    _, links = cluster.open_meeting("congress")
    register, round = cluster.register("congress"), cluster.call("congress", "Motion 1")
    cluster.await_standing(register, round, "open")
    for link in links.values():
        assert cluster.vote_in(round, link).code == 0
    cluster.later("autumn", "congress", open="in 20h", cutoff="in 30h")
    cluster.approve(first := cluster.propose("autumn"), ["n0"])
    cluster.await_standing(register, first, "proposed")
    for name in [] if CONTROL else cluster.names:
        cluster.await_proposal(name, first)
        cluster.ok("retire", name, "--round", first, "--remove", "--unfinished", say="yes\n")
    cluster.edit("autumn", "the agreement", "the new agreement")
    cluster.approve(cluster.propose("autumn"))
    cluster.await_standing(register, first, "withdrawn")
    time.sleep(7)
    kept = []
    for args in ["close"], ["result"], ["call", "Motion 2"]:
        said = cluster.attempt(40, "chair", *args, cwd="congress/chair")
        kept.append((said.code == 0, f"`chair {args[0]}`: {str(said)[:250]}"))
    promises(*kept)
