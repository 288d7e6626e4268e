"""Exim refuses one address with `drop`, which also closes the connection. In the control it uses `deny`."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.smtp import Exim

with Cluster() as cluster:
    cluster.open_round("annual", members=members(40))
    exim = Exim(f"{'deny' if CONTROL else 'drop'} local_parts = m8\n message = 550 5.1.1 no such user\naccept")
    set_up_mail(cluster, "annual", connections=1)
    for _ in range(2):
        print(cluster.run("mail", cwd="annual"))
    mailed = len(set(exim.taken()))
    promise(mailed == 39, f"after two runs, {mailed} of 39 members have mail")
