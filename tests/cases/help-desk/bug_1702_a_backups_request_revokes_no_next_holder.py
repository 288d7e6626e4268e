"""A clerk's revocation of 5 waits when the backup is made. The officer revokes 5 by command, and gives the id to Yan. The desk is lost.

The backup takes over, and the request is confirmed. In the control the desk is not lost.
"""

import shutil

from rig import CONTROL, promise
from rig.console import Console
from rig.society import HEAD, Office, link_in, society

REQUESTS = "votes/annual/desk/requests"

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    console = Console(cluster)
    try:
        ticket = console.add("clerk").ok("POST", REQUESTS, {"kind": "revoke", "id": "5"})["ticket"]
        cluster.copy("annual", "lost")
        desk = "annual" if CONTROL else "lost"
        cluster.done(desk, "revoke", "5")
        (cluster.dir / desk / "late.csv").write_text("id,name,email,address,class\n5,Yan Young,yan@members.test,2 Yew Lane,Savers\n")
        link = link_in(cluster.done(desk, "add", "--list", "late.csv"))
        shutil.rmtree(cluster.dir / "lost")
        if not CONTROL:
            cluster.done("annual", "take-over")
            cluster.done("annual", "import")
        print(console.officer.ask("POST", f"{REQUESTS}/{ticket}", {}))
    finally:
        console.process.kill()
    promise(cluster.vote("annual", link).code == 0, "a request about the id's last holder has revoked the newcomer")
