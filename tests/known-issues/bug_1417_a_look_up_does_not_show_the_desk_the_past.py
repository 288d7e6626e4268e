"""A member has a receipt. Of four servers, one is behind and one lies, so both say what they said before that ballot.

The other two are a second further away. In the control all give their own answer.
"""

import asyncio

from rig import CONTROL, promise
from rig.guards import slot_of
from rig.links import Relayed
from rig.operator import AT_ONCE


class Lagging(Relayed):
    old = None

    async def intercept(self, name, request):
        if self.old and b"/v1/members/" in request:
            if body := self.old.get(name):
                return b"HTTP/1.1 404 Not Found\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body)
            await asyncio.sleep(1)


with Lagging() as cluster:
    _, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["2"]])
    before = {name: cluster.ask(name, f"{cluster.path('vote')}/v1/members/{slot_of(links['1'])}") for name in ("n0", "n3")}
    assert all(status == 404 for status, _ in before.values()), before
    cluster.cast("vote", [links["1"]])
    if not CONTROL:
        cluster.old = {name: body for name, (_, body) in before.items()}
    print(said := cluster.ok("issuer", "look-up", "1", cwd="vote"))
    promise("has voted" in said.out, f"the member has a receipt, and the desk is told: {said.out}")
