"""A meeting of 0.5.0 has held one vote of 280 ballots, which is retired. The series is ended, and all nodes upgrade.

A server later loses its disk, and is restored. Over a slow link, it is restarted while it fetches the old board.
In the control it is restarted once it has the whole board.
"""

import shutil
import signal
import subprocess

from rig import CONTROL, PARMIX_0_5, program, promise, until, within
from rig.life import Life

cluster = Life()
cluster.parmix = PARMIX_0_5
with cluster:
    series, links = cluster.open_meeting("congress", members=280, more='approve_by = "in 0s"')
    register = cluster.register("congress")
    # One ballot at a time, so that the vote has more blocks than a node fetches at once.
    round = cluster.hold("congress", "First", links)
    for name in cluster.names:
        cluster.await_standing(register, round, "retired", name=name)
    for name in cluster.names[:3]:
        cluster.ok("end-series", name, "--round", series)
    for name in cluster.names:
        cluster.stop(name)
    cluster.parmix = str(program("parmix"))
    for name in cluster.names:
        cluster.start(name)
    cluster.await_board(register)

    cluster.stop("n1")
    shutil.rmtree(cluster.dir / "n1")
    assert cluster.restore("n1", "identity").code == 0
    subprocess.run("tc qdisc add dev lo root tbf rate 1mbit burst 70k latency 2s".split(), check=True)
    cluster.launch("n1")
    folder, board = cluster.dir / "n1/rounds" / round, cluster.dir / "n1/registers" / register / "data/board"
    if CONTROL:
        until("the whole board", (folder / "retired").exists)
    else:
        until("a part of the board", lambda: (folder / "begun").exists() and (board / "blocks").stat().st_size > 100_000, every_s=0.002)
    cluster.running["n1"].send_signal(signal.SIGTERM)
    cluster.running["n1"].wait()
    assert CONTROL or not (folder / "retired").exists(), "the node was stopped too late"
    subprocess.run("tc qdisc del dev lo root".split(), check=True)

    cluster.launch("n1")
    within(40, lambda: cluster.running["n1"].poll() is not None or cluster.get("n1", "/readyz"))
    promise(cluster.running["n1"].poll() is None, f"the node does not start again: {cluster.log('n1').splitlines()[-1]}")
