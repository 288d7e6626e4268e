"""The console waits for the result, and so does `parmix finish` in the same folder. Each must verify the record, or say
that the other is at work. In the control, the command runs afterwards."""

import re
import time

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, in_background

# The two must fetch at the same moment, which nearly every vote brings about.
for _ in range(8):
    with Cluster() as cluster:
        cluster.cast("annual", cluster.open_round("annual")[1].values())
        console = Console(cluster)
        officer = console.officer
        officer.begin("annual", "finish")
        command = None if CONTROL else in_background(cluster, "annual", "finish")
        time.sleep(2)
        cluster.close("annual")
        job = officer.follow("annual", "finish")
        command = command or in_background(cluster, "annual", "finish")
        said = command.communicate(timeout=100)[0]
        errors = [it for it in (job["error"], command.returncode and said) if it]
        print("Once more, alone:", cluster.run("finish", cwd="annual").code)
        promise(all(re.search("another|already|at work", it, re.I) for it in errors), f"one failed: {errors}")
        console.process.kill()
        console.process.wait()
