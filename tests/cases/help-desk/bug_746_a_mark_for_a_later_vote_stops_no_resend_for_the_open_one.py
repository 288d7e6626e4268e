"""A vote is open, online only. Member 7 has asked for paper in the next vote, and has lost their mail for this one.

In the control member 8 has asked for paper.
"""

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    _, links = cluster.open_round("annual", members=members(10), more=AT_ONCE)
    cluster.cast("annual", [links["1"]])
    cluster.later("autumn", "annual", open="in 3h", cutoff="in 5h", more=AT_ONCE + "paper_ballots = 4\n")
    cluster.approve(later := cluster.propose("autumn"))
    print(change(cluster, "annual", "paper", "8" if CONTROL else "7", "--manifest", "../autumn/manifest.json"))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    print(said := cluster.run("mail", "--again", "7", cwd="annual"), [it.subject for it in smtp.mails])
    cluster.cast("annual", [links["7"]])
    promise(smtp.mails, f"the code works in the open vote, and is not sent: {said}")
