"""The server refuses one address, in words with an accent in Latin-1. In the control they have none."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(12))
    smtp = Smtp(on_recipient=lambda to: to == "m5@members.test" and f"550 5.1.1 Bo{'i' if CONTROL else 'î'}te inconnue")
    set_up_mail(cluster, "annual", connections=1)
    said = cluster.run("mail", cwd="annual")
    promise(len(smtp.mails) == 11, f"{len(smtp.mails)} of 11 members have mail: {said}")
