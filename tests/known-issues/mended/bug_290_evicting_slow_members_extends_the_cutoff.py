"""Across the close, idle callers keep every port's table full, so that a connection is evicted after two seconds.
A member's link takes three to bring a request."""

import asyncio
import collections
import resource
import socket
import threading
import time

from rig import promise
from rig.cluster import FIRST_PORT
from rig.links import Relayed

# A table has a third as many places.
FILES = 900
CALLERS_A_SECOND = 150


class Slow(Relayed):
    slow_until = 0

    def launch(self, name, before=()):
        super().launch(name, ["prlimit", f"--nofile={FILES}", *before])

    async def intercept(self, name, request):
        if time.time() < self.slow_until:
            await asyncio.sleep(3)


def idle(address, until):
    callers = collections.deque()
    while time.time() < until:
        callers.append(socket.create_connection(address))
        if len(callers) > FILES // 2:
            callers.popleft().close()
        time.sleep(1 / CALLERS_A_SECOND)


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
with Slow() as cluster:
    _, links = cluster.open_round("vote", more='auto_extend = "30m"')
    status = cluster.status("n0", "vote")
    cluster.skip((status["cutoff_ms"] - status["now_ms"]) / 1000 - 18)
    cutoff = time.time() + 18
    for name in cluster.names[: cluster.servers]:
        port = FIRST_PORT + 2 + 3 * cluster.names.index(name)
        threading.Thread(target=idle, args=(("127.0.0.1", port), cutoff + 3), daemon=True).start()
    time.sleep(6)
    cluster.slow_until = cutoff + 3
    said = cluster.vote("vote", links["1"])
    promise(said.code == 0, f"a ballot that was cast by the close was not counted: {said}")
