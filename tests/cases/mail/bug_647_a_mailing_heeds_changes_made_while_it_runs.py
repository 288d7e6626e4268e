"""The desk changes three members while a mailing is at its first mail. In the control it does so just before the mailing."""

import threading

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import Console, change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(40))
    change(cluster, "annual", "reissue", "1")
    go_on = threading.Event()
    smtp = Smtp(on_taken=lambda mail: mail.to == "m1@members.test" and go_on.wait(50))
    set_up_mail(cluster, "annual", connections=1, per_minute=120)
    console = Console(cluster)
    officer, clerk = console.officer, console.add("clerk")

    def work_at_the_desk():
        for asked in (
            dict(kind="reissue", id="38"),
            dict(kind="revoke", id="39"),
            dict(kind="address", id="40", cells={"email": "right@members.test"}),
        ):
            assert console.settle(clerk, "annual", **asked) == {"kind": "done"}
        assert clerk.ok("POST", "votes/annual/desk/resend", {"id": "38"}) == {"kind": "done"}
        assert len(smtp.mails) <= 2, "the mailing went on too soon"
        go_on.set()

    if CONTROL:
        work_at_the_desk()
    officer.begin("annual", "mail")
    if not CONTROL:
        officer.follow("annual", "mail", lambda: smtp.mails)
        work_at_the_desk()
    print(officer.follow("annual", "mail"))

    last = cluster.vote("annual", smtp.to("m38@members.test")[-1].link)
    astray = [cluster.vote("annual", mail.link).code for mail in smtp.to("m40@members.test")]
    promises(
        (last.code == 0, f"member 38's newest mail has a void code: {last}"),
        (not smtp.to("m39@members.test"), "member 39 was invited after being revoked"),
        (0 not in astray, "member 40's code went to the old address after its change was done, and cast a ballot from there"),
    )
