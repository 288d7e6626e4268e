"""A stranger asks for a round that does not exist, back to back, and then sends OPTIONS to the port for blobs."""

import time

from rig import promise
from rig.strangers import Rehearsal, request, stranger

REQUESTS = 16_000
# At 32 Mbit/s, with each answer counted as 1,000 bytes, and a second's worth at once.
LEAST_S = REQUESTS / 4000 - 1

run = Rehearsal("-n 20 --window-s 120 --servers 3 --tolerate 1 --steady --tidy")
node = run.nodes[0]
with node.connect(stranger(0)) as stream:
    began, answers = time.monotonic(), b""
    for _ in range(REQUESTS // 100):
        stream.sendall(request("GET", "/rounds/x") * 100)
        answers = b""
        while answers.count(b"another.\n") < 100:
            more = stream.recv(1 << 16)
            assert more, "the node closed the connection"
            answers += more
    took = time.monotonic() - began
promise(took >= LEAST_S * 0.95, f"{REQUESTS} answers took only {took:.1f} s")

with node.dial(stranger(1), "blobs", 30) as plain:
    plain.sendall(request("OPTIONS", "/rounds/x/"))
    answer = plain.recv(12)
assert answer.startswith(b"HTTP/1.1 "), answer
promise(not answer.endswith(b"200"), "OPTIONS succeeds on the port for blobs, where a success earns credit")
