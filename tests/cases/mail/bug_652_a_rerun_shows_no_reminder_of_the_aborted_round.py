"""A reminder is sent, and the vote is aborted and held again. Turnout must not call a reminder sent for the new round.
In the control, the reminder is sent in the new round."""

import re

from rig import CONTROL, edit, promise, until
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, members, set_up_mail, shown
from rig.smtp import Smtp

with Cluster() as cluster, open_chromium() as chromium:
    round, links = cluster.open_round("annual", members=members(10))
    cluster.cast("annual", [links["3"]])
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    officer = Console(cluster).officer
    if not CONTROL:
        assert officer.job("annual", "remind", reminder=1)["outcome"]["sent"] == 9
        smtp.mails.clear()
    for name in cluster.names[:3]:
        cluster.ok("abort", name, "--round", round, "--reason", "A mistake", say="yes\n")
    assert officer.job("annual", "finish")["outcome"]["is_aborted"]
    edit(cluster.dir / "annual/round.toml", "in 1h", "in 2h")
    assert officer.job("annual", "propose")["state"] == "done"
    cluster.approve(officer.ok("GET", "votes/annual/approvals")["id"])
    until("the new round", lambda: cluster.vote("annual", links["3"]).code == 0)
    if CONTROL:
        officer.job("annual", "remind", reminder=1)

    said = shown(officer.page(chromium, "vote/annual/turnout"))
    sent = re.search(r"Sent\s+(\d+)", said)
    promise(
        not sent or int(sent[1]) == len(smtp.mails) or re.search("aborted|earlier", said),
        f"the new round's Turnout says that {sent and sent[1]} reminders were sent, and {len(smtp.mails)} were",
    )
