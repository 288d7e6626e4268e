"""Nine servers all run a register, and none fails. Six of them approve a later vote with strict_secrecy.

In the control seven do.
"""

from rig import CONTROL, promise
from rig.life import Life

with Life(9, 2, 3) as cluster:
    first, links = cluster.open_round("annual", members=3, more='approve_by = "in 0s"')
    for name in cluster.server_names[:5]:
        cluster.ok("abort", name, "--round", first, "--reason", "Only its letters are needed.")
    cluster.later("autumn", "annual", cutoff="in 45s", more='strict_secrecy = true\nauto_extend = "10m"')
    round = cluster.propose("autumn")
    cluster.approve(round, cluster.names[2 if CONTROL else 3 :])
    said = cluster.vote("autumn", links["1"], "--patience", 60)
    print(said)
    cluster.await_standing(cluster.register("annual"), round, "retired", "aborted")
    promise(said.code == 0, "M - T servers approved the vote, and it aborted without ever opening")
