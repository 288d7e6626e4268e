"""Three phones on one home's network look at the ballot, and that network goes away 25 s before the cutoff. No node has a fault.
In the control it stays."""
import socket
import subprocess
import time

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as c:
    round, links = c.open_round("vote", cutoff="in 65s", more=AT_ONCE + 'auto_extend = "30m"')
    c.cast("vote", list(links.values())[:3])
    cutoff, held = c.times("vote")["cutoff_ms"], []
    time.sleep(max(0, cutoff / 1000 - 28 - time.time()))
    for member in range(3):
        for server in range(4):
            held.append(s := socket.create_connection(("127.0.0.1", 20002 + 3 * server), source_address=("127.9.9.9", 0)))
            s.sendall(f"GET {c.path('vote')}/v1/members/{member}?keep HTTP/1.1\r\nhost: x\r\n\r\n".encode())
            head = s.recv(9999)
    print(head[:40])
    if not CONTROL:
        subprocess.run(["nft", "-f", "-"], input="table ip o { chain in { type filter hook input priority 0; ip saddr 127.9.9.9 drop; }; }\n",
                       text=True, check=True)
    time.sleep(10)
    print(c.run("status", cwd="vote"), c.ask("n0", "/readyz"))
    has_moved = c.moves_its_cutoff("vote")
    moved = (c.status("n0", "vote")["cutoff_ms"] - cutoff) / 1000
    promise(not has_moved, f"the cutoff moved by {moved} s, with no fault of any node")
