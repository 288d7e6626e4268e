"""The server puts off three members' mails, and the desk changes those members before the next try."""

from rig import promises
from rig.cluster import Cluster
from rig.console import Console, change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    change(cluster, "annual", "reissue", "9")
    set_up_mail(cluster, "annual", connections=1)
    console, outcomes = Console(cluster), []
    clerk = console.add("clerk")

    def put_off(address):
        return not outcomes and address.startswith(("m1@", "m2@", "m3@")) and "452 4.2.2 Mailbox full"

    def work_at_the_desk(mail):
        if mail.to == "m10@members.test":
            for asked in dict(kind="reissue", id="1"), dict(kind="revoke", id="2"), dict(kind="address", id="3", cells={"email": "new@members.test"}):
                outcomes.append(console.settle(clerk, "annual", **asked))

    smtp = Smtp(put_off, work_at_the_desk)
    said = cluster.ok("mail", cwd="annual")
    assert outcomes == [{"kind": "done"}] * 3, outcomes
    promises(
        ([cluster.vote("annual", mail.link).code for mail in smtp.to("m1@members.test")] == [0], "member 1 did not get just the new code"),
        (not smtp.to("m2@members.test"), "member 2 was invited after being revoked"),
        (smtp.to("new@members.test") and not smtp.to("m3@members.test"), "member 3's code went to the old address"),
        ("took 9 mails" in said.out and "Warning" not in said.text, f"the counts are not true: {said}"),
    )
