"""In the last ten seconds every server's proxy keeps its callers waiting. The nodes' own ports are idle."""

import asyncio
import math
import time

from rig import promise, until
from rig.links import Relayed


class Overloaded(Relayed):
    slow_from = math.inf

    def make_node(self, name, number, is_witness=False):
        super().make_node(name, number, is_witness)
        with open(self.dir / name / "node.toml", "a") as settings:
            settings.write('\n[port]\nproxies = ["127.0.0.1/32"]\n')

    async def intercept(self, name, request):
        if time.time() >= self.slow_from:
            await asyncio.sleep(1)


with Overloaded() as cluster:
    cluster.open_round("vote", cutoff="in 90s", more='auto_extend = "30m"')
    cutoff_ms = cluster.status("n0", "vote")["cutoff_ms"]
    cluster.slow_from = cutoff_ms / 1000 - 10

    def is_decided():
        status = cluster.status("n0", "vote")
        return status and (status["extension"] or status["phase"] != "intake") and status

    time.sleep(max(0, cluster.slow_from - time.time()))
    promise(until("the seal or an extension", is_decided)["extension"], "the board was sealed while members waited at the proxies")
