"""Every body removes an open round, which destroys its secrets. Nobody votes."""

from rig import promise, within
from rig.life import Life

with Life() as cluster:
    round, _ = cluster.open_round("vote")
    register = cluster.register("vote")
    cluster.await_standing(register, round, "open")
    for name in cluster.names:
        cluster.stop(name)
        cluster.ok("retire", name, "--round", round, "--unfinished", "--remove")
        cluster.start(name)
    cluster.skip(3700)
    promise(within(40, lambda: cluster.standing(register, round) == "aborted"), "a round with no ballots does not abort by itself")
