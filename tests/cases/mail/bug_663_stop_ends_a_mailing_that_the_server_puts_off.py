"""The server puts off every member's address for now, and the officer presses Stop. In the control, it takes them."""

from rig import CONTROL, promise, within
from rig.cluster import Cluster
from rig.console import Console, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(400))
    offered = []
    Smtp(on_recipient=lambda to: "@members" in to and (offered.append(to) or not CONTROL) and "450 4.2.0 Try again later")
    set_up_mail(cluster, "annual", per_minute=300)
    officer = Console(cluster).officer
    officer.begin("annual", "mail")
    officer.follow("annual", "mail", lambda: offered)
    officer.ok("POST", "votes/annual/jobs/mail/stop", {})
    has_ended = within(30, lambda: officer.ok("GET", "votes/annual/jobs/mail")["state"] != "running")
    promise(has_ended, f"30 s after Stop it still runs, and has offered {len(offered)} mails")
