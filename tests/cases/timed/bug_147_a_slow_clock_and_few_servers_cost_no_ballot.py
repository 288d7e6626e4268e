"""The member's clock is slow, and only T servers tell the time. The real cutoff is 12 s away."""

import asyncio
import json
import time

from rig import promise
from rig.links import Relayed


class Few(Relayed):
    silent = ()

    async def intercept(self, name, request):
        if name in self.silent and (b"/v1/status" in request or b"/v1/members" in request):
            await asyncio.sleep(60)


with Few(9, 2, 3) as cluster:
    _, links = cluster.open_round("vote", cutoff="in 200s")
    cutoff = json.loads((cluster.dir / "vote" / "manifest.json").read_text())["times"]["cutoff_ms"] / 1000
    cluster.skip(cutoff - time.time() - 15)
    time.sleep(3)
    cluster.silent = cluster.names[3:]
    said = cluster.vote("vote", links["1"], "--patience", 10)
    promise(said.code == 0, f"a timely ballot has no receipt: {said}")
