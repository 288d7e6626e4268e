"""The mail server answers 530 for one member's address, and takes all the others."""

from rig import promise
from rig.console import members, set_up_mail
from rig.operator import Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    cluster.open_round("annual", members=members(40))
    smtp = Smtp(lambda to: "530 5.7.1 Recipient address rejected" if to == "m5@members.test" else None)
    set_up_mail(cluster, "annual")
    print(cluster.run("mail", cwd="annual"))
    promise(len(smtp.mails) == 39, f"one address keeps {39 - len(smtp.mails)} other members from their codes")
