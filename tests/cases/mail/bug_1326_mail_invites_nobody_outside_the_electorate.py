"""A later vote is for members 1 to 4 alone, and the desk mails its codes. In the control the vote is for all."""

from rig import CONTROL, promise
from rig.console import members, set_up_mail
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual", members=members(10))
    cluster.await_retirement(first)
    cluster.for_some("floor", "annual", range(1, 11 if CONTROL else 5))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    cluster.show("mail", "--reminder", "1", cwd="annual")
    print("Reminded:", sorted(mail.to for mail in smtp.mails))
    smtp.mails.clear()
    cluster.show("mail", cwd="annual")
    print("Mailed:", sorted(mail.to for mail in smtp.mails))
    for mail in smtp.to("m9@members.test"):
        print(mail.subject, mail.body[:300], sep="\n")
        promise("The floor vote" not in mail.body or cluster.vote("floor", mail.link).code == 0, "a member is invited to a vote in which their code is refused")
