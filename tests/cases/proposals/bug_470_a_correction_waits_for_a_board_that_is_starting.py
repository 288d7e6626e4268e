"""A vote moves to a new register while its old board is about to make its first block."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

from rig import promise, until
from rig.cluster import Cluster

with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.new("first", open="in 1h", cutoff="in 2h")
    first = cluster.propose("first")
    register = json.loads((cluster.dir / "first/manifest.json").read_text())["register"]
    until("the witness to hold the proposal", (cluster.dir / "n4/rounds" / first / "manifest.json").exists)

    def rounds_on(name):
        status = cluster.get(name, f"/registers/{register[:16]}/v1/status")
        return status and {"rounds": [it["standing"] for it in json.loads(status)["rounds"]]}

    # Three servers run the board, and it lacks only the witness's vote.
    witness, servers = cluster.running["n4"].pid, cluster.names[1:4]
    cluster.approve(first, ["n4", "n1", "n2"])
    until("the witness to run the register", lambda: rounds_on("n4"))
    cluster.new("right", open="in 1h", cutoff="in 2h")
    cluster.stop("n3")
    cluster.approve(first, ["n3"])
    right = cluster.propose("right", "--replaces", first)
    os.kill(witness, signal.SIGSTOP)
    cluster.start("n3")
    until("the servers to run the register", lambda: all(map(rounds_on, servers)))

    approval = pool.submit(cluster.approve, right, ["n1"])
    wait([approval], timeout=1.5)
    os.kill(witness, signal.SIGCONT)
    approval.result()
    promise(not (cluster.dir / "n1/registers" / register / "removed").exists(), "a server leaves a board whose round the others must still withdraw")
    cluster.approve(right, ["n2", "n3"])
