"""Exim lets 20 mails an hour leave the organisation, and does not count those to its own domain. The mailing stops at the
quota, and the officer runs it again. In the control, the quota holds for the own domain too."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, rows, set_up_mail
from rig.smtp import Exim

QUOTA = "deny ratelimit = 20 / 1h / per_rcpt / $sender_address\n message = 550 5.4.5 Sending quota exceeded\naccept"

with Cluster() as cluster:
    cluster.open_round("annual", members=members(35))
    exim = Exim(QUOTA if CONTROL else "accept domains = union.test\n" + QUOTA)
    set_up_mail(cluster, "annual")
    for _ in range(2):
        print(said := cluster.run("mail", cwd="annual"))
    assert 0 < len(exim.taken()) < 35, exim.log()
    letters = len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
    promise(said.code != 0 and not letters, f"it exits with {said.code}, and lists {letters} good addresses for the post")
