"""One vote is over, and a later one is approved. The officer sends a reminder before it opens. The control waits for the opening."""

from rig import CONTROL, promise, until
from rig.console import members, set_up_mail
from rig.operator import Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    cluster.hold("annual", members=members(10))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    cluster.approve(cluster.propose("autumn"))
    until("its key", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    if CONTROL:
        cluster.skip(7300)
        cluster.await_opening("autumn")
    print(said := cluster.run("mail", "--reminder", "1", cwd="annual"), {mail.subject for mail in smtp.mails})
    promise("voting is over" not in said.text, "the reminder takes the old vote, and says that voting is over")
