"""A clerk's revocation of 5 gets no certain answer. The officer revokes 5 by command, and gives the id to Yan. The request is confirmed again.

In the control it is confirmed only that last time.
"""

from rig import CONTROL, promise
from rig.console import Console
from rig.society import HEAD, Office, link_in, society

REQUESTS = "votes/annual/desk/requests"

with Office() as cluster:
    cluster.open_round("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    folder, head = cluster.dir / "annual", "id,name,email,address,class\n"
    console = Console(cluster)
    try:
        ticket = console.add("clerk").ok("POST", REQUESTS, {"kind": "revoke", "id": "5"})["ticket"]
        if not CONTROL:
            for name in "n0", "n4":
                cluster.stop(name)
            assert console.officer.ok("POST", f"{REQUESTS}/{ticket}", {})["kind"] == "uncertain"
            for name in "n0", "n4":
                cluster.start(name)
            cluster.await_readiness()
        cluster.done("annual", "revoke", "5")
        (folder / "late.csv").write_text(head + "5,Yan Young,yan@members.test,2 Yew Lane,Savers\n")
        link = link_in(cluster.done("annual", "add", "--list", "late.csv"))
        print(console.officer.ask("POST", f"{REQUESTS}/{ticket}", {}))
    finally:
        console.process.kill()
    promise(cluster.vote("annual", link).code == 0, "a request about the id's last holder, which the desk had dropped, has revoked the newcomer")
