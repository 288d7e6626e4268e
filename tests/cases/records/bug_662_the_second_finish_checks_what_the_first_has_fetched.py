"""Two `parmix finish` wait in one folder. Both have found the record unfinished before the vote closes."""

import subprocess

from rig import promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.cast("vote", cluster.open_round("vote", members=3)[1].values())

    def begin(log):
        with open(log, "w") as out:
            command = subprocess.Popen([cluster.parmix, "finish"], cwd=cluster.dir / "vote", stdout=out, stderr=out)
        until("the download to begin", lambda: "Fetching the whole record" in log.read_text())
        return command, log

    commands = [begin(cluster.dir / name) for name in ("first.log", "second.log")]
    cluster.close("vote")
    for command, log in commands:
        promise(command.wait(timeout=120) == 0, f"one of the two failed: {log.read_text()}")
