"""A body removes a register's latest round after its end, and its node later starts again.

The control removes nothing.
"""

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("vote", members=3)
    register = cluster.register("vote")
    cluster.cast("vote", links.values())
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    cluster.await_standing(register, round, "retired", name="n0")
    if not CONTROL:
        cluster.ok("retire", "n0", "--round", round, "--record", "vote/record", "--remove")
    cluster.stop("n0")
    cluster.start("n0")
    until("n0 to be ready", lambda: cluster.board(register, "n0").get("caught_up") and cluster.get("n0", "/readyz"), 60)
    def opening():
        return cluster.ask("n0", f"/registers/{register[:16]}/v1/opening")
    answers = within(30, lambda: 0 < opening()[0] < 500)
    print(str(opening())[:200])
    promise(answers, "an idle node that is ready answers /v1/opening with 503 for good")
