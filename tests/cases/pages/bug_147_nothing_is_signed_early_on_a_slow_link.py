"""The member's clock is half an hour ahead of the servers', for which the round has not opened. Requests take 2.3 s."""

import asyncio

from rig import promise
from rig.links import Relayed


class Slow(Relayed):
    delay_s, posts = 0, 0

    async def intercept(self, name, request):
        self.posts += request.startswith(b"POST")
        await asyncio.sleep(self.delay_s)


with Slow() as cluster:
    cluster.skip(-1800)
    _, links = cluster.open_round("vote")
    cluster.delay_s, cluster.posts = 2.3, 0
    cluster.vote("vote", links["1"], "--patience", 20)
    promise(cluster.posts == 0, "a ballot was signed and sent before the opening")
