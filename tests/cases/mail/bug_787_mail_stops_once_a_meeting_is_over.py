"""mail.md: a mailing "stops once voting is over", also a meeting's. In the control it is a single vote that is over."""

from rig import CONTROL, promise
from rig.console import members, set_up_mail
from rig.operator import Bodies
from rig.smtp import Smtp

with Bodies() as cluster:
    if CONTROL:
        cluster.hold("vote")
    else:
        cluster.meeting("vote")
        for name in cluster.names[:3]:
            cluster.ok("end-series", name, say="yes\n")
        cluster.skip(3700)  # Its hours are over too.
    (cluster.dir / "vote/members.csv").write_text(members(10))
    smtp = Smtp()
    set_up_mail(cluster, "vote")
    said = cluster.run("mail", cwd="vote")
    promise(not smtp.mails, f"every member is invited to a meeting that has ended: {said}")
