"""A meeting of 100 pages behind one router, each of which watches two servers as the ballot page does. Between votes the router's
public address changes (a new lease, or a failover), and the pages are back within seconds. Five other networks look the vote up
all along. Half a minute later the chair calls a vote, all vote, and the chair closes it.
In the control the router keeps its address."""
import contextlib
import http.client
import subprocess
import threading
import time

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as c:
    c.new_meeting("congress")
    c.edit("congress", 'auto_extend = "off"', 'auto_extend = "30m"')
    c.approve_series(c.propose_series("congress"))
    links, register = c.invite("congress"), c.register("congress")
    c.await_prekeys("congress", 4)
    hall, answered, stale = ["127.9.9.9"], [], []

    def connect(address, server):
        return http.client.HTTPConnection("127.0.0.1", 20002 + 3 * server, timeout=8, source_address=(address, 0))

    def watch(server):
        stage = 0
        while True:
            # A connection that has lost its route cannot even be closed.
            stale.append(line := connect(hall[0], server))
            with contextlib.suppress(OSError, http.client.HTTPException):
                while True:
                    line.request("GET", f"/registers/{register[:16]}/v1/opening?after={stage}&news=2&wait_ms=5000&keep")
                    began, answer = time.time(), line.getresponse()
                    answer.read()
                    answered.append((time.time(), answer.status))
                    stage = stages[0]
                    time.sleep(max(0, began + 1 - time.time()))

    def look_from_elsewhere():
        while not time.sleep(5):
            for network in range(20, 25):
                for server in range(4):
                    with contextlib.suppress(OSError), contextlib.closing(connect(f"127.{network}.1.1", server)) as line:
                        line.request("GET", f"/registers/{register[:16]}/v1/opening")
                        line.getresponse().read()

    stages = [0]
    threading.Thread(target=look_from_elsewhere, daemon=True).start()
    for page in range(100):
        for server in page % 4, (page + 1) % 4:
            threading.Thread(target=watch, args=[server], daemon=True).start()
        time.sleep(0.1)
    time.sleep(10)
    if not CONTROL:
        rules = "table ip o { chain in { type filter hook input priority 0; ip saddr 127.9.9.9 drop; }; }\n"
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        hall[0] = "127.10.10.10"
    time.sleep(30)
    round = c.call("congress", "Motion 1")
    c.await_standing(register, round, "open")
    stages[0] = 1
    for link in links.values():
        assert c.vote_in(round, link).code == 0
    print(c.attempt(20, "chair", "close", cwd="congress/chair"))
    closed = time.time()
    is_over = within(20, lambda: c.standing(register, round) != "open")
    print(f"{time.time() - closed:.0f} s after the chair's close the vote is {c.standing(register, round)}.",
          sum(at > time.time() - 10 and status < 500 for at, status in answered), "requests of the hall were answered in the last 10 s.")
    print(c.ask("n0", "/readyz"))
    print(*[line[:170] for line in c.log("n0").splitlines() if "silent" in line or "has extended" in line], sep="\n")
    promise(is_over, "every member has voted and gets through, and the chair cannot close the vote")
