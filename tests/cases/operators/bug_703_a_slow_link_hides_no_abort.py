"""As tests/cases/members/bug_703, with every node up, but each packet to a public port is 3.5 s late by a proxy. The control's link is quick."""
import re
import socket
import threading
import time

from rig import CONTROL, promise, until
from rig.cluster import Cluster

delay = [0]

def pump(a, b, is_late):
    try:
        while data := a.recv(65536):
            time.sleep(delay[0] * is_late)
            b.sendall(data)
        b.shutdown(socket.SHUT_WR)
    except OSError:
        pass

def relay(port):
    server = socket.create_server(("127.0.0.1", port))
    while True:
        a = server.accept()[0]
        try:
            b = socket.create_connection(("127.0.0.1", port + 1000))
        except OSError:
            a.close()
            continue
        for args in (a, b, 1), (b, a, 0):
            threading.Thread(target=pump, args=args, daemon=True).start()

class Far(Cluster):
    def place(self, name, http):
        port = int(http.split(":")[1])
        threading.Thread(target=relay, args=(port,), daemon=True).start()
        return super().place(name, f"127.0.0.1:{port + 1000}")

with Far() as c:
    round, links = c.open_round("vote")
    c.cast("vote", [links["1"]])
    delay[0] = 0 if CONTROL else 3.5
    c.cast("vote", [links["2"]])
    late, delay[0] = delay[0], 0
    for name in c.names[:3]:
        c.ok("abort", name, "--round", round, "--reason", "A mistake", say="yes\n")
    until("the abort", lambda: c.stage("vote") == "aborted")
    delay[0] = late
    print(said := c.vote("vote", links["1"]))
    promise(re.search(r"(?i)abort|called off", said.text) or "stands" not in said.text, "submit says that the aborted ballot stands")
