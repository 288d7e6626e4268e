"""A revocation and a move, both mistakes, get no certain answer. The clerk adds the one member again, and moves the other back.

Both commands exit with 0 and print a code to send. In the control the mistakes are never made.
"""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, link_in, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    wanted = ["add", "31", "--constituency", "Savers"], ["move", "5", "--to", "Borrowers"]
    for command in wanted:
        cluster.done("annual", *command)
    if not CONTROL:
        cluster.uncertain("annual", "revoke", "31")
        cluster.uncertain("annual", "move", "5", "--to", "Staff")
    answers = [cluster.desk("annual", *command) for command in wanted]
    cluster.desk("annual", "resume")
    cast = [cluster.vote("annual", link_in(said)).code for said in answers if said.code == 0]
    promise(not any(cast), "`resume` has undone a later request, which neither took the earlier one's place nor was refused")
