"""A node is told to stop, again and again, while readers are connected. On one core its threads stop in any order."""

import os
import socket

from rig import promise
from rig.cluster import Cluster

STOPS = 100
READERS = 20

with Cluster() as cluster:
    for name in cluster.names:
        cluster.stop(name)
    os.sched_setaffinity(0, [max(os.sched_getaffinity(0))])
    host, port = cluster.urls["n0"].removeprefix("http://").split(":")
    for _ in range(STOPS):
        cluster.start_port("n0")
        readers = [socket.create_connection((host, port), 60) for _ in range(READERS)]
        for reader in readers:
            reader.sendall(b"GET /v1/rounds HTTP/1.1\r\nhost: x\r\n\r\n")
            reader.recv(1000)
        cluster.running["n0"].terminate()
        assert cluster.running["n0"].wait() == 0, cluster.log("n0")
        for reader in readers:
            reader.close()
        promise("panicked" not in cluster.log("n0"), "a node that is stopped logs a panic")
