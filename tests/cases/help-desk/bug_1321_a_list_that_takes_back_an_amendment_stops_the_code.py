"""The desk amends a mailbox, wrongly. The membership system follows, and its export is imported. It is then mended there.

No code may go until that next export is imported. In the control the wrong mailbox came by the export alone.
"""

from rig import CONTROL, promise
from rig.console import set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

WRONG = "stranger@members.test"

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    smtp, export = Smtp(), cluster.dir / "annual/members.csv"
    set_up_mail(cluster, "annual")
    if not CONTROL:
        cluster.done("annual", "amend", "5", "--set", f"email={WRONG}")
    export.write_text(society().replace("m5@members.test", WRONG))
    cluster.done("annual", "import")
    export.write_text(society())
    print(sent := cluster.run("mail", "--again", "5", cwd="annual", say="yes\n"))
    promise(not smtp.to(WRONG), f"the list was mended and not imported, and the code went to the mailbox that it had taken back: {sent}")
