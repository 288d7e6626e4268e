"""The organiser proposes a correction, and the first round opens before the bodies have approved it. Members vote in that.

The control proposes no correction.
"""

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("vote", members=3, open="in 20m")
    register = cluster.register("vote")
    if not CONTROL:
        cluster.edit("vote", "the agreement", "the new agreement")
        cluster.propose("vote")
    cluster.skip(1300)
    cluster.await_standing(register, round, "open")
    for link in links.values():
        assert cluster.vote_in(round, link, "Yes").code == 0
    print("status:", cluster.attempt(20, "status", cwd="vote"))
    cluster.skip(3700)
    cluster.await_standing(register, round, "retired")
    end = cluster.attempt(30, "finish", cwd="vote")
    print("finish:", str(end)[:500])
    if end.code != 0:
        cluster.edit("vote", "the new agreement", "the agreement")
        print("propose, with the old wording:", cluster.attempt(30, "propose", cwd="vote", say="yes\n"))
        end = cluster.attempt(30, "finish", cwd="vote")
    promise(end.code == 0, "the vote has its result, and the organiser's folder cannot finish it")
