"""The nodes join a new federation, and start again only once `propose` has found them down. In the control they start before."""

import socket
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.operator import Bodies

with Bodies() as cluster, ThreadPoolExecutor() as pool:
    round, _ = cluster.hold("annual")
    cluster.await_retirement(round)
    federation, names = cluster.second_federation()
    cluster.stop_all()
    for name in names:
        cluster.join(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")

    def propose():
        return pool.submit(cluster.run, "propose", cwd="autumn", say="yes\nyes\n")

    if not CONTROL:
        # The command calls all nodes at once, so the others have refused it by the time that this one has its request.
        with socket.create_server(("127.0.0.1", int(cluster.urls["n0"].split(":")[-1]))) as absent:
            proposing = propose()
            with absent.accept()[0] as call:
                assert call.recv(4096)
    for name in [*names, "n3"]:
        cluster.launch(name)
    if CONTROL:
        cluster.await_readiness()
        proposing = propose()
    promise(proposing.result().code == 0, f"propose did not wait for nodes that were starting: {proposing.result()}")
