"""The organiser proposes new bodies from a copy of the desk. The help desk takes over again, and changes a member's mailbox.

The copy then mails on the successor, and takes over there.
"""

from rig import promise, until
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
    cluster.later("autumn", "laptop", "federation-2", open="in 70m", cutoff="in 5h")
    assert cluster.show("propose", cwd="autumn").code == 0
    amend = ["issuer", "amend", "7", "--set", "email=new7@members.test"]
    promise(cluster.show(*amend, cwd="annual").code == 1, "a copy goes on with the old register after another has signed its successor")
    cluster.ok("issuer", "take-over", cwd="annual", say="yes\n")
    cluster.ok(*amend, cwd="annual")
    cluster.approve(cluster.round_of("autumn"), names)
    until("the successor to start", lambda: cluster.has_started("autumn"))
    cluster.skip(4400)
    cluster.await_vote("autumn", names)
    smtp = Smtp()
    set_up_mail(cluster, "laptop")
    said = cluster.show("mail", "--reminder", "1", cwd="laptop")
    promise(said.code == 1 and not smtp.mails, "the copy that signed is in charge, though it has missed a write")
    promise("7: mailbox" in cluster.show("issuer", "take-over", cwd="laptop").out, "the old board's note does not name its member")
    cluster.show("issuer", "import", cwd="laptop")
    cluster.show("mail", "--reminder", "1", cwd="laptop")
    promise(smtp.to("new8@members.test") and not smtp.to("m7@members.test"), "the code went to the replaced mailbox, or nobody got one")
