"""An export has a wrong mailbox for 7. The desk imports it, puts her own back with amend, and is lost. The backup imports that export, as told.

In the control the desk gave her a third mailbox."""

import re

from rig import CONTROL, promise
from rig.console import change, members, set_up_mail
from rig.operator import AT_ONCE
from rig.smtp import Smtp
from rig.stories import Suspect

with Suspect() as cluster:
    cluster.open_round("annual", members=members(30), more=AT_ONCE)
    change(cluster, "annual", "amend", "1", "--set", "address=1 Low Street")
    set_up_mail(cluster, "annual")
    smtp, home = Smtp(), cluster.dir / "annual"
    cluster.copy("annual", "backup")
    export = re.sub(r",m(7|[12]\d)@", r",moved\1@", (home / "members.csv").read_text())
    (home / "members.csv").write_text(export)
    cluster.desk("annual", "import")
    cluster.desk("annual", "amend", "7", "--set", "email=other7@members.test" if CONTROL else "email=m7@members.test")
    cluster.desk("backup", "take-over")
    (cluster.dir / "backup/members.csv").write_text(export)
    cluster.desk("backup", "import")
    cluster.show("mail", cwd="backup")
    assert smtp.to("m2@members.test")
    astray = smtp.to("moved7@members.test")
    promise(not astray, f"the code went to the replaced mailbox, and counts: {astray and cluster.counts('backup', astray[0].link)}")
