"""After the mailing, a new export has the same mailboxes with their domain in lower case. The control's export has only
another name for one member."""

from rig import CONTROL, promise
from rig.console import change, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp
from rig.stores import import_rows, table

HEADINGS = ["id", "name", "email"]


def export(domain, first="Member 1"):
    return [[str(n), first if n == 1 else f"Member {n}", f"m{n}@{domain}"] for n in range(1, 21)]


with Bodies() as cluster:
    cluster.open_round("a", members=table(HEADINGS, export("Members.Test")), more=AT_ONCE)
    change(cluster, "a", "resume")
    server = Smtp()
    set_up_mail(cluster, "a")
    cluster.ok("mail", cwd="a")
    assert len(server.mails) == 20
    assert import_rows(cluster, "a", HEADINGS, export("Members.Test", "Member One") if CONTROL else export("members.test")).code == 0
    print(cluster.run("mail", cwd="a"))
    promise(len(server.mails) == 20, f"{len(server.mails) - 20} members got the same code again, in the same mailbox")
