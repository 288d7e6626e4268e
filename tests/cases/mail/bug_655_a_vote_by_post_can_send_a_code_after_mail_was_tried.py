"""The list has no email addresses. The officer saves the mail form once, and then posts the letters. The desk must still
be able to give a member a new letter. In the control, the form is never saved."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, change
from rig.smtp import MAIL_PORT, Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members="id,name,address\n" + "".join(f"{n},Member {n},{n} High Street\n" for n in range(1, 11)))
    change(cluster, "annual", "reissue", "1")
    Smtp()
    console = Console(cluster)
    officer, clerk = console.officer, console.add("clerk")
    if not CONTROL:
        settings = {"server": "127.0.0.1", "port": MAIL_PORT, "security": "none", "from": "vote@union.test"}
        officer.ask("PUT", "votes/annual/mail", officer.ok("GET", "votes/annual/mail") | {"settings": settings})
        print("Taking the settings away:", officer.ask("DELETE", "votes/annual/mail"))
    replaced = console.settle(clerk, "annual", kind="reissue", id="3")
    sent = clerk.ask("POST", "votes/annual/desk/resend", {"id": "3"})
    print("Replace the code:", replaced, "\nSend it:", sent)
    promise(
        replaced.get("kind") != "done" or sent[1].get("kind") == "for-post",
        f"the old code is void, and no letter can be made: {sent}",
    )
