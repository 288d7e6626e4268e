"""A vote under an embargo sends its codes by mail. In the control they go by post."""

import datetime

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import members, set_up_mail
from rig.office import words_of
from rig.smtp import Smtp

DUE = datetime.date.today() + datetime.timedelta(days=20)

with Cluster() as cluster:
    cluster.open_round("vote", members=members(3), more=f'embargo_until = "{DUE} 12:00[UTC]"')
    set_up_mail(cluster, "vote")
    smtp = Smtp()
    cluster.ok("mail", cwd="vote")
    print(letter := words_of(cluster.dir / "vote/letters/letters-00001.html") if CONTROL else smtp.mails[0].body)
    promise(f"{DUE.day} {DUE:%B %Y}" in letter, "the mail sends a member to the checker for the result, and does not say that it is held for 20 days")
