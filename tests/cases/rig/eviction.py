"""A member on a slow link, while idle callers keep every port's table full across the close."""

import asyncio
import collections
import contextlib
import os
import resource
import socket
import subprocess
import threading
import time

from . import edit, promise
from .cluster import ANY_CERTIFICATE, FIRST_PORT
from .links import Relayed

# A table has a third as many places.
FILES = 900
CERTIFY = """openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node -out certificate.pem -keyout key.pem
    -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=critical,CA:FALSE"""
# The type of a TLS record.
ENCRYPTED = 23


class Slow(Relayed):
    slow_until, delay_s = 0, 0

    def launch(self, name, before=()):
        super().launch(name, ["prlimit", f"--nofile={FILES}", *before])

    async def intercept(self, name, request):
        if time.time() < self.slow_until:
            await asyncio.sleep(self.delay_s)

    def call(self, address):
        return socket.create_connection(address)


class SlowAfterHandshakes(Slow):
    """Its ports speak TLS. Every handshake is quick, and only what follows it is slow."""

    def make_node(self, name, number, is_witness=False):
        if number == 0:
            subprocess.run(CERTIFY.split(), cwd=self.dir, check=True, capture_output=True)
            os.environ["SSL_CERT_FILE"] = str(self.dir / "certificate.pem")
        super().make_node(name, number, is_witness)
        edit(self.dir / name / "node.toml", self.public, f"127.0.0.1:{FIRST_PORT + 2 + 3 * number}")

    def place(self, name, http):
        self.public = super().place(name, http)[3].removeprefix("http://")
        self.urls[name] = f"https://{http}"
        return ["--host", "127.0.0.1", "--url", f"https://{self.public}", "--tls-certificate", "certificate.pem", "--tls-key", "key.pem"]

    async def pieces(self, reader):
        """In TLS 1.3 the client's first encrypted record ends the handshake."""
        encrypted = 0
        with contextlib.suppress(asyncio.IncompleteReadError):
            while head := await reader.readexactly(5):
                record = head + await reader.readexactly(int.from_bytes(head[3:], "big"))
                encrypted += head[0] == ENCRYPTED
                if encrypted > 1:
                    await super().intercept(None, record)
                yield record

    async def intercept(self, name, request):
        pass

    def call(self, address):
        return ANY_CERTIFICATE.wrap_socket(super().call(address))


def idle(cluster, address, until, callers_a_second):
    callers = collections.deque()
    while time.time() < until:
        callers.append(cluster.call(address))
        if len(callers) > FILES // 2:
            callers.popleft().close()
        time.sleep(1 / callers_a_second)


def cast_among_idlers(callers_a_second, filling_s, delay_s, kind=Slow):
    """The callers come for `filling_s`. Then, 2 s before the close, the member casts a ballot."""
    lead_s = filling_s + 12
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with kind() as cluster:
        _, links = cluster.open_round("vote", more='auto_extend = "30m"')
        status = cluster.status("n0", "vote")
        cluster.skip((status["cutoff_ms"] - status["now_ms"]) / 1000 - lead_s)
        cutoff = time.time() + lead_s
        for name in cluster.names[: cluster.servers]:
            port = FIRST_PORT + 2 + 3 * cluster.names.index(name)
            threading.Thread(target=idle, args=(cluster, ("127.0.0.1", port), cutoff + 3, callers_a_second), daemon=True).start()
        time.sleep(filling_s)
        cluster.slow_until, cluster.delay_s = cutoff + 3, delay_s
        said = cluster.vote("vote", links["1"])
        promise(said.code == 0, f"a ballot that was cast by the close was not counted: {said}")
