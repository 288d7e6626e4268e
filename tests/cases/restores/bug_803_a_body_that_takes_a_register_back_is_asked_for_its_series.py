"""In a meeting, T + 1 bodies in turn remove the register, and change their minds as operator.md says: they approve the register.
Each then does what /readyz says. In the control they also approve the series again, which nothing tells them to."""

import re
import time

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    series, _ = cluster.open_meeting("congress", members=3)
    register = cluster.register("congress")
    for name in cluster.server_names[-2:]:
        print(cluster.ok("retire", name, "--round", register, "--remove", "--unfinished"))
        until("the board to stop", lambda name=name: not cluster.board(register, name))
        print(cluster.ok("rounds", name).out)
        print(cluster.ok("approve", name, "--round", register, say="yes\nyes\n").out[-130:])
        if CONTROL:
            cluster.approve_series(series, [name])
        cluster.await_board(register)
        time.sleep(3)
        for id in re.findall(r"run `parmix approve --round (\w+)`", cluster.ask(name, "/readyz")[1].decode()):
            cluster.run("approve", name, "--round", id, say="yes\n")
        until("every node to be ready", lambda: all(cluster.get(it, "/readyz") for it in cluster.names))
        print(cluster.ok("rounds", name).out, "preflight fails:", "FAIL" in cluster.run("preflight", name).out)
    round = cluster.call("congress", "Motion 1")
    has_opened = within(30, lambda: cluster.standing(register, round) == "open")
    promise(has_opened, "every node is ready, no two were ever down together, and the chair's vote never opens")
