"""A mailing puts a member on the list for the post. Before the officer prints it, the desk changes their address.
In the control, the desk does so before the mailing."""

from urllib.parse import quote

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    links = cluster.open_round("annual", members=members(10, lambda n: "" if n == 3 else f"m{n}@members.test"))[1]
    Smtp()
    set_up_mail(cluster, "annual")
    console = Console(cluster)
    officer, clerk = console.officer, console.add("clerk")

    def send():
        assert officer.job("annual", "mail")["state"] == "done"
        clerk.ok("POST", "votes/annual/desk/resend", {"id": "3"})

    if not CONTROL:
        send()
    cells = {"address": "1 New Road", "email": "m3@members.test"}
    assert console.settle(clerk, "annual", kind="address", id="3", cells=cells) == {"kind": "done"}
    assert clerk.ok("POST", "votes/annual/desk/resend", {"id": "3"}) == {"kind": "done"}
    if CONTROL:
        send()
    offered = [name for name in officer.ok("GET", "votes/annual")["files"] if name.startswith("letters-by-post")]
    texts = {name: officer.ok("GET", f"votes/annual/files/{quote(name, safe='')}").decode() for name in offered}
    stale = [name for name, text in texts.items() if "3 High Street" in text and links["3"] in text]
    promise(not stale, f"the officer is to post the working code to the old address, by {stale}")
