"""P47. The organiser proposes new bodies from a fresh copy of the desk. Before any body has approved, the help desk itself changes a
member's mailbox, and the nodes confirm that. No node fails. The copy, now stale, then mails on the successor.

In the control the mailbox is changed in the folder that proposes, before it does so.
"""

from rig import CONTROL, promise, until
from rig.console import members, set_up_mail
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual", members=members(10))
    cluster.await_retirement(first)
    cluster.desk("annual", "amend", "8", "--set", "email=new8@members.test")
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.copy("annual", "laptop")
    if CONTROL:
        cluster.desk("laptop", "amend", "7", "--set", "email=new7@members.test")
    cluster.later("autumn", "laptop", "federation-2", open="in 70m", cutoff="in 5h")
    assert cluster.show("propose", cwd="autumn").code == 0
    if not CONTROL and cluster.show("issuer", "amend", "7", "--set", "email=new7@members.test", cwd="annual").code != 0:
        raise SystemExit(0)
    cluster.approve(cluster.round_of("autumn"), names)
    until("the successor to start", lambda: cluster.has_started("autumn"))
    cluster.skip(4400)
    cluster.await_vote("autumn", names)
    smtp = Smtp()
    set_up_mail(cluster, "laptop")
    cluster.show("mail", "--reminder", "1", cwd="laptop")
    astray = smtp.to("m7@members.test")
    promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('autumn', astray[0].link)}")
