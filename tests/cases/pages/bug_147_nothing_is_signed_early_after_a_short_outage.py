"""The member's clock is half an hour ahead of the servers', for which the round has not opened. An outage ends at the second request to a server."""

from rig import promise
from rig.links import Relayed

BUSY = b"HTTP/1.1 503 \r\ncontent-length: 0\r\n\r\n"


class Interrupted(Relayed):
    is_down, posts, asked = False, 0, set()

    async def intercept(self, name, request):
        self.posts += request.startswith(b"POST")
        if self.is_down:
            self.is_down = name not in self.asked
            self.asked.add(name)
        return BUSY if self.is_down else None


with Interrupted() as cluster:
    cluster.skip(-1800)
    _, links = cluster.open_round("vote")
    cluster.is_down, cluster.posts = True, 0
    cluster.vote("vote", links["1"], "--patience", 20)
    promise(cluster.posts == 0, "a ballot was signed and sent before the opening")
