"""The bodies abort a meeting's vote 1. One node goes down, and the chair puts the same motion again. That node's operator,
whose commands need no running node, asks to abort it.

In the control the node stays up.
"""

import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.open_meeting("congress")
    register, first = cluster.register("congress"), cluster.call("congress", "Motion 1")
    cluster.await_standing(register, first, "open")
    for name in cluster.server_names[:3]:
        cluster.ok("abort", name, "--round", first, "--reason", "A mistake")
    time.sleep(7)
    if not CONTROL:
        cluster.stop("n0")
    second = cluster.call("congress", "Motion 1")
    cluster.await_standing(register, second, "open")
    print("abort:", said := cluster.run("abort", "n0", "--reason", "Another mistake"))
    print("with --round:", cluster.run("abort", "n0", "--round", second, "--reason", "Another mistake"))
    is_open = cluster.standing(register, second) == "open"
    promise(not (is_open and "The round is aborted" in said.text), "`abort` says that the round is aborted, and the live vote is open")
