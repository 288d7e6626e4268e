"""A member on a slow link, while idle callers keep every port's table full across the close."""

import asyncio
import collections
import resource
import socket
import threading
import time

from . import promise
from .cluster import FIRST_PORT
from .links import Relayed

# A table has a third as many places.
FILES = 900


class Slow(Relayed):
    slow_until, delay_s = 0, 0

    def launch(self, name, before=()):
        super().launch(name, ["prlimit", f"--nofile={FILES}", *before])

    async def intercept(self, name, request):
        if time.time() < self.slow_until:
            await asyncio.sleep(self.delay_s)


def idle(address, until, callers_a_second):
    callers = collections.deque()
    while time.time() < until:
        callers.append(socket.create_connection(address))
        if len(callers) > FILES // 2:
            callers.popleft().close()
        time.sleep(1 / callers_a_second)


def cast_among_idlers(callers_a_second, filling_s, delay_s):
    """The callers come for `filling_s`. Then, 2 s before the close, the member casts a ballot."""
    lead_s = filling_s + 12
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Slow() as cluster:
        _, links = cluster.open_round("vote", more='auto_extend = "30m"')
        status = cluster.status("n0", "vote")
        cluster.skip((status["cutoff_ms"] - status["now_ms"]) / 1000 - lead_s)
        cutoff = time.time() + lead_s
        for name in cluster.names[: cluster.servers]:
            port = FIRST_PORT + 2 + 3 * cluster.names.index(name)
            threading.Thread(target=idle, args=(("127.0.0.1", port), cutoff + 3, callers_a_second), daemon=True).start()
        time.sleep(filling_s)
        cluster.slow_until, cluster.delay_s = cutoff + 3, delay_s
        said = cluster.vote("vote", links["1"])
        promise(said.code == 0, f"a ballot that was cast by the close was not counted: {said}")
