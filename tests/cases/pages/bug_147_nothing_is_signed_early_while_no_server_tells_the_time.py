"""The member's clock is half an hour ahead of the servers', for which the round has not opened. Only the key can be had."""

from rig import promise
from rig.links import Relayed

BUSY = b"HTTP/1.1 503 \r\ncontent-length: 0\r\n\r\n"


class Timeless(Relayed):
    hides_time, posts = False, 0

    async def intercept(self, name, request):
        self.posts += request.startswith(b"POST")
        return BUSY if self.hides_time and b"/v1/key" not in request else None


with Timeless() as cluster:
    cluster.skip(-1800)
    _, links = cluster.open_round("vote")
    cluster.hides_time, cluster.posts = True, 0
    cluster.vote("vote", links["1"], "--patience", 20)
    promise(cluster.posts == 0, "a ballot was signed and sent before the opening")
