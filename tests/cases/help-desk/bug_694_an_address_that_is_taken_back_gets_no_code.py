"""A member's letter waits for the post. A new address is confirmed while the servers are away, which ends in an error. The clerk
takes the request back. In the control no letter waits."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10, lambda n: "" if n == 5 else f"m{n}@members.test"))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    change(cluster, "annual", "reissue", "1")
    cluster.ok("mail", cwd="annual")
    if CONTROL:
        shutil.rmtree(cluster.dir / "annual/letters-by-post")
    console = Console(cluster)
    clerk, path = console.add("clerk"), "votes/annual/desk/requests"
    ticket = clerk.ok("POST", path, {"kind": "address", "id": "5", "cells": {"email": "caller@members.test"}})["ticket"]
    for name in "n0", "n1":
        cluster.stop(name)
    print(confirmed := console.officer.ask("POST", f"{path}/{ticket}", {}))
    print(taken_back := clerk.ask("DELETE", f"{path}/{ticket}"))
    for name in "n0", "n1":
        cluster.start(name)
    cluster.ok("mail", cwd="annual")
    promise(
        confirmed[0] == 200 or taken_back[0] != 200 or not smtp.to("caller@members.test"),
        "the request failed, was taken back and is logged as declined, yet the code went to its address",
    )
