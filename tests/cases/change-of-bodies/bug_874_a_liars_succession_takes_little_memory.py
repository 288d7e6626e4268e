"""One server lies in a change of bodies that 0.5.0 began. A node that has approved the successor asks it for the succession, and gets 96 MiB of
well-formed votes with no receipt and no signature. The node must stay within its 1 GiB."""

import re
import struct
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from rig import promise, until
from rig.cluster import FIRST_PORT
from rig.operator import From05

VOTE = struct.pack("<I", 1) + bytes(32) + b"\0" + struct.pack("<I", 0)  # One round, no shortlists, no marks (spec 5.8).
# No predecessor, no receipts, and a handover with no changes. A node takes up to 256 MiB.
SUCCESSION = bytes(4 + 4 + 32 + 4 + 4) + VOTE * ((96 << 20) // len(VOTE))
served = []


class Liar(BaseHTTPRequestHandler):
    def do_GET(self):
        body = struct.pack("<Q", len(SUCCESSION)) + SUCCESSION if self.path.startswith("/successions/") and not served else b""
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)
        served.extend([self.path] * bool(body))

    def log_message(self, *_):
        pass


with From05() as cluster:
    def peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{cluster.running['n0'].pid}/status").read())[1]) >> 10

    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness(names)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"), ["n0"])
    cluster.upgrade()
    before = peak_mib()
    # The others would ask too.
    for name in "n1", "n2", "n4", "n5":
        cluster.stop(name)
    liar = ThreadingHTTPServer(("127.0.0.1", FIRST_PORT + 3 * 5 + 1), Liar)
    threading.Thread(target=liar.serve_forever, daemon=True).start()
    until("n0 to ask for the succession", lambda: served)
    time.sleep(15)
    print(f"n0's peak memory: {before} MiB before, and {peak_mib()} MiB after an answer of {len(SUCCESSION) >> 20} MiB")
    promise(peak_mib() < 1024, "one unsigned answer of one peer takes a node over its 1 GiB")
