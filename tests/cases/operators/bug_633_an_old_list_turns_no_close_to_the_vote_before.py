"""Of four servers, one is behind and one lies, so both give the status from before vote 2. The other two are 0.2 s further
away. The chair closes the latest vote. In the control all give their own status."""

import asyncio
import json

from rig import CONTROL, promise
from rig.life import Life
from rig.links import Relayed


class Lagging(Life, Relayed):
    old = None

    async def intercept(self, name, request):
        if self.old and b"GET /registers/" in request and b"/v1/status" in request:
            if body := self.old.get(name):
                return b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
            await asyncio.sleep(0.2)


with Lagging() as cluster:
    _, links = cluster.open_meeting("congress")
    register = cluster.register("congress")
    cluster.await_standing(register, cluster.hold("congress", "Motion 1", links), "sealed", "retired")
    status = cluster.board(register)
    cluster.ok("chair", "result", cwd="congress/chair")
    cluster.await_standing(register, cluster.call("congress", "Motion 2"), "open")
    if not CONTROL:
        nodes = {name: cluster.board(register, name)["node"] for name in ("n0", "n3")}
        cluster.old = {name: json.dumps(status | {"node": node}).encode() for name, node in nodes.items()}
    print(closed := cluster.run("chair", "close", "--yes", cwd="congress/chair"))
    promise("Vote 2 closes in" in closed.text, "the chair's close has left the open vote alone")
