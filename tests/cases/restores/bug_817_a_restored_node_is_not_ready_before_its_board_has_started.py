"""Between votes a script restores two servers in turn. It asks /readyz without a pause."""

from rig import promise, until
from rig.life import Life

with Life() as cluster:
    round, _ = cluster.open_round("annual", more='approve_by = "in 0s"')
    register = cluster.register("annual")
    cluster.skip(3700)
    cluster.await_standing(register, round, "aborted")
    for name in cluster.server_names[-2:]:
        cluster.lose_disk(name)
        until("its readiness", lambda name=name: cluster.get(name, "/readyz"), every_s=0.01)
        promise(cluster.board(register, name).get("caught_up"), f"{name} says that it is ready before its board has started")
