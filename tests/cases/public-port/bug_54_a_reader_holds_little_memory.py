"""One address opens 20 connections, reads 3 MB on each, and then stops reading. A node budgets 64 KiB for a connection."""

import socket
import subprocess

from rig import program, promise, until, within
from rig.strangers import Rehearsal, request, stranger

CONNECTIONS = 20

subprocess.run("ip link set lo mtu 1500".split(), check=True)
run = Rehearsal("-n 20 --window-s 3 --servers 3 --tolerate 1 --steady --tidy", flags="--keep-nodes --memory-mib 1024")
run.finish()
node = run.nodes[0]
subprocess.Popen([program("parmix"), "serve", node.folder], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
until("the result", lambda: node.get(stranger(1), "/v1/result")[0] == 200)


def queued_kib():
    sockets = subprocess.run(["ss", "-Htn", f"sport = :{node.ports['http']}"], capture_output=True, text=True, check=True)
    return sum(int(line.split()[2]) for line in sockets.stdout.splitlines()) >> 10


held = []
for _ in range(CONNECTIONS):
    held.append(node.connect(stranger(0)))
    held[-1].sendall(request("GET", "/v1/openapi.json") * 100)
    left = 3_000_000
    while left > 0:
        piece = held[-1].recv(1 << 16)
        assert piece, "the node closed the connection"
        left -= len(piece)
        if left < 500_000:
            held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
is_too_much = within(10, lambda: queued_kib() > 256 * CONNECTIONS)
promise(not is_too_much, f"the kernel holds {queued_kib() // CONNECTIONS} KiB for each reader that has stopped")
