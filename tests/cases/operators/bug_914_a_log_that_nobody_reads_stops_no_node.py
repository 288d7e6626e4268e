"""The reader of one server's log stalls, and its pipe is full. The board needs that server. In the control the pipe has room."""

import os
import subprocess
import threading

from rig import CONTROL, promise, within
from rig.cluster import Cluster

with Cluster() as cluster:
    _, links = cluster.open_round("vote", members=4)
    cluster.stop("n4")
    cluster.stop("n3")
    pipe, command = os.pipe(), [cluster.parmix, "serve", "n3", "--clock-offset-file", "clock", "--json"]
    cluster.running["n3"] = subprocess.Popen(command, cwd=cluster.dir, stdout=pipe[1], stderr=pipe[1], start_new_session=True)
    cluster.cast("vote", links.values())
    if not CONTROL:
        threading.Thread(target=os.write, args=[pipe[1], bytes(1 << 18)], daemon=True).start()
    cluster.skip(3700)
    has_result = within(60, lambda: cluster.get("n0", cluster.path("vote") + "/v1/result"))
    promise(has_result, f"no result in 60 s. /healthz: {cluster.ask('n3', '/healthz')}, /readyz: {cluster.ask('n3', '/readyz')}")
