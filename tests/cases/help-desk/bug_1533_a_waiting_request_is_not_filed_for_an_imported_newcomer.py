"""A clerk asks to change 7's mailbox. She leaves, and the members' list gives her id to Zed, who is imported and added. The request is confirmed.

In the control `add --list` alone brings Zed's row.
"""

from rig import CONTROL, edit, promise
from rig.console import Console, set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

REQUESTS = "votes/annual/desk/requests"

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    console = Console(cluster)
    try:
        ticket = console.add("clerk").ok("POST", REQUESTS, {"kind": "address", "id": "7", "cells": {"email": "leaver@members.test"}})
        cluster.done("annual", "revoke", "7")
        zed = "7,Zed Newcomer,zed@members.test,9 Oak Lane"
        (folder / "zed.csv").write_text(f"id,name,email,address,class\n{zed},Savers\n")
        if not CONTROL:
            edit(folder / "members.csv", "7,Member 7,m7@members.test,7 High Street", zed)
            cluster.desk("annual", "import")
            cluster.desk("annual", "import", "--list", "zed.csv")
        cluster.done("annual", "add", "--list", "zed.csv")
        print(console.officer.ask("POST", f"{REQUESTS}/{ticket['ticket']}", {}))
    finally:
        console.process.kill()
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    cast = [cluster.vote("annual", mail.link).code for mail in smtp.to("leaver@members.test")]
    promise(0 not in cast, "a request about the id's last holder was filed for the newcomer, and the leaver has voted with his code")
