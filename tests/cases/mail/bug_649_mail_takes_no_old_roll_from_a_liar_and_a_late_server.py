"""Of four servers, one is cut off from its peers, and one repeats its old list of changes. The other two are 0.2 s further
away. The desk revokes one member, and replaces another's code. In the control, nobody lies."""

import asyncio
import subprocess

from rig import CONTROL, promises
from rig.cluster import FIRST_PORT
from rig.console import change, members, set_up_mail
from rig.links import Relayed
from rig.smtp import Smtp

NO_CHANGES = b"HTTP/1.1 200 OK\r\nContent-Type: application/octet-stream\r\nContent-Length: 4\r\n\r\n\0\0\0\0"


class WithLiar(Relayed):
    async def intercept(self, name, request):
        if b"/v1/changes?from=" in request and name in ("n1", "n2"):
            await asyncio.sleep(0.2)
        elif b"/v1/changes?from=" in request and name == "n0" and not CONTROL:
            return NO_CHANGES


with WithLiar(4, 0, 1) as cluster:
    cluster.open_round("annual", members=members(10))
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    # The others call n3, so closing its two ports cuts it off.
    ports = f"{FIRST_PORT + 9}-{FIRST_PORT + 10}"
    for rule in "add pref 100 lookup local", "del pref 0", f"add pref 10 ipproto tcp dport {ports} blackhole":
        subprocess.run(["ip", "rule", *rule.split()], check=True)
    print(change(cluster, "annual", "revoke", "3"))
    change(cluster, "annual", "reissue", "4")
    print(cluster.ok("issuer", "look-up", "3", cwd="annual"))
    print(cluster.run("mail", cwd="annual"))
    promises(
        (not smtp.to("m3@members.test"), "the revoked member was invited"),
        (all(cluster.vote("annual", mail.link).code == 0 for mail in smtp.to("m4@members.test")), "member 4 got the void code"),
    )
