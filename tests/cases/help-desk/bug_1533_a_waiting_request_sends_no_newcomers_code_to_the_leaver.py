"""A clerk asks to change member 7's mailbox. While that waits, she leaves and Zed gets her id. A second person then confirms it.

In the control Zed has a fresh id.
"""

from rig import CONTROL, promise
from rig.console import Console, set_up_mail
from rig.smtp import Smtp
from rig.society import HEAD, Office, society

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    set_up_mail(cluster, "annual")
    smtp, folder = Smtp(), cluster.dir / "annual"
    console = Console(cluster)
    try:
        ticket = console.add("clerk").ok("POST", "votes/annual/desk/requests", {"kind": "address", "id": "7", "cells": {"email": "leaver@members.test"}})
        cluster.done("annual", "revoke", "7")
        (folder / "late.csv").write_text(f"id,name,email,address,class\n{31 if CONTROL else 7},Zed Newcomer,zed@members.test,9 Oak Lane,Savers\n")
        cluster.done("annual", "add", "--list", "late.csv")
        print(console.officer.ask("POST", f"votes/annual/desk/requests/{ticket['ticket']}", {}))
    finally:
        console.process.kill()
    print(cluster.run("mail", cwd="annual"))
    assert smtp.to("m1@members.test")
    cast = [cluster.vote("annual", mail.link).code for mail in smtp.to("leaver@members.test")]
    promise(0 not in cast, "a request about the id's last holder was filed for the newcomer, and the leaver has voted with his code")
