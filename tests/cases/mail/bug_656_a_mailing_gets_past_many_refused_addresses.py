"""One address in ten is unknown to Exim, which has its default limits. The mailing is killed near its end, and run again.
In the control it is not killed."""

from rig import CONTROL, promise, until
from rig.cluster import Cluster
from rig.console import in_background, members, rows, set_up_mail
from rig.smtp import Exim

with Cluster() as cluster:
    cluster.open_round("annual", members=members(500, lambda n: f"{'m' if n % 10 else 'gone'}{n}@members.test"))
    exim = Exim("deny local_parts = ^gone.*\n message = 550 5.1.1 no such user\naccept")
    set_up_mail(cluster, "annual", per_minute=3000)
    mailing = in_background(cluster, "annual", "mail")
    if not CONTROL:
        until("most of the mail", lambda: len(exim.taken()) >= 320)
        mailing.kill()
    print(mailing.communicate()[0])
    for _ in range(0 if CONTROL else 3):
        print(said := cluster.run("mail", cwd="annual"))
        if said.code == 0:
            break
    mailed, letters = len(set(exim.taken())), len(rows(cluster.dir / "annual/letters-by-post/credentials.csv"))
    promise((mailed, letters) == (450, 50), f"after three more runs, {mailed} of 450 have mail and {letters} of 50 a letter")
