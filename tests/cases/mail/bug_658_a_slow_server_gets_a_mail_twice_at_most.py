"""The server keeps one member's mail, and takes 65 s to say so. RFC 5321, 4.5.3.2.6, allows it ten minutes.
In the control it takes 5 s."""

import time

from rig import CONTROL, promise, within
from rig.cluster import Cluster
from rig.console import in_background, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    smtp = Smtp(on_taken=lambda mail: mail.to == "m5@members.test" and time.sleep(5 if CONTROL else 65))
    set_up_mail(cluster, "annual")
    mailing = in_background(cluster, "annual", "mail")
    within(150, lambda: mailing.poll() is not None or len(smtp.to("m5@members.test")) > 2)
    mailing.kill()
    copies = len(smtp.to("m5@members.test"))
    assert copies, mailing.communicate()[0]
    promise(copies <= 2, f"one run has sent a member's mail {copies} times, and goes on")
