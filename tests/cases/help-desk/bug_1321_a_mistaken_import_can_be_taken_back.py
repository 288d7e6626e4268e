"""An export whose column of mailboxes has slipped by one row is imported. The officer notices, saves the right export, and
imports that. The control imports only the right one."""

import re

from rig import CONTROL, promise
from rig.console import change, set_up_mail
from rig.operator import AT_ONCE, Bodies
from rig.smtp import Smtp
from rig.stores import import_rows, table

HEADINGS = ["id", "name", "email"]
RIGHT = [[str(n), f"Member {n}", f"m{n}@members.test"] for n in range(1, 21)]
SLIPPED = [[id, name, RIGHT[(at + 1) % len(RIGHT)][2]] for at, (id, name, _) in enumerate(RIGHT)]

with Bodies() as cluster:
    cluster.open_round("a", members=table(HEADINGS, RIGHT), more=AT_ONCE)
    change(cluster, "a", "resume")
    if not CONTROL:
        assert import_rows(cluster, "a", HEADINGS, SLIPPED).code == 0
    mended = import_rows(cluster, "a", HEADINGS, RIGHT)
    print(mended)

    server = Smtp()
    set_up_mail(cluster, "a")
    said = cluster.run("mail", cwd="a")
    print(said)
    astray = [mail for mail in server.mails if mail.to != "m{}@members.test".format(re.search(r"Member (\d+)", mail.body)[1])]
    promise(not astray, f"with the right list saved and imported, {len(astray)} of {len(RIGHT)} codes went to another member's mailbox")
