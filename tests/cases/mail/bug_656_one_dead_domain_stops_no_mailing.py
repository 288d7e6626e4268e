"""Exim checks each recipient with the host of its domain. One member's host no longer serves that domain, and answers
"relay not permitted". In the control, it answers "no such user"."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, rows, set_up_mail
from rig.smtp import Exim, Smtp

ONWARD = """begin routers
all:
  driver = manualroute
  route_list = * 127.0.0.1
  self = send
  transport = onward
begin transports
onward:
  driver = smtp
  port = 2526
"""
REFUSAL = "550 no such user" if CONTROL else "550 relay not permitted"

with Cluster() as cluster:
    cluster.open_round("annual", members=members(40, lambda n: f"m{n}@{'closed' if n == 8 else 'members'}.test"))
    Smtp(on_recipient=lambda address: address.endswith("@closed.test") and REFUSAL, port=2526)
    exim = Exim("require verify = recipient/callout=no_cache\naccept", more=ONWARD)
    set_up_mail(cluster, "annual", per_minute=600)
    for _ in range(3):
        print(cluster.run("mail", cwd="annual"))
    mailed, letters = len(set(exim.taken())), len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
    promise((mailed, letters) == (39, 1), f"after three runs, {mailed} of 39 have mail, and there are {letters} letters")
