"""The sender's address takes no mail, and three members' are unknown. The mailing is killed, and run again.
In the control, the sender has a mailbox."""

from rig import CONTROL, promise, until
from rig.cluster import Cluster
from rig.console import in_background, members, set_up_mail
from rig.smtp import Exim

with Cluster() as cluster:
    cluster.open_round("annual", members=members(60, lambda n: f"{'gone' if n in (4, 8, 12) else 'm'}{n}@members.test"))
    exim = Exim("deny local_parts = ^gone.* : noreply\n message = 550 5.1.1 no such user\naccept")
    set_up_mail(cluster, "annual", sender="vote@union.test" if CONTROL else "noreply@union.test", per_minute=600)
    mailing = in_background(cluster, "annual", "mail")
    until("some mail", lambda: len(exim.taken()) >= 15)
    mailing.kill()
    mailing.wait()
    for _ in range(3):
        print(cluster.run("mail", cwd="annual"))
    mailed = len(set(exim.taken()))
    promise(mailed == 57, f"after three more runs, {mailed} of 57 members have mail")
