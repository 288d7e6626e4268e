"""400 regions elect one council, with results by region. Its 250 candidates have statements of 6 kB, which is 1.5 MB in all.

Each node has `memory_mib = 1024`, and a hard limit of as much on its data. `preflight` passes. One member of each region
votes. A node that dies is started again, as by its service. In the control the statements have ten bytes.
With NO_LIMIT set there is no hard limit, and the case shows what the nodes take.
"""

import os
import shutil
import time

from rig import CONTROL, promises, within
from rig.large_votes import memory_mib, restart_small, vote_in_regions
from rig.life import Life

LIMIT = [] if "NO_LIMIT" in os.environ else ["prlimit", f"--data={1024 << 20}", "--core=0"]

with Life() as cluster:
    restart_small(cluster, LIMIT)
    expected = vote_in_regions(cluster, 400, 250, 10 if CONTROL else 6000, "results_by_constituency = true")
    print("MiB before the seal:", [memory_mib(it) for it in cluster.running.values()])
    cluster.skip(3700)
    peaks, deaths = dict.fromkeys(cluster.names, 0), []

    def has_ended():
        for name, process in list(cluster.running.items()):
            if process.poll() is None:
                peaks[name] = max(peaks[name], memory_mib(process))
            else:
                deaths.append(name)
                cluster.launch(name, LIMIT)
        return all("phase=Published" in cluster.log(name) for name in cluster.names)

    began = time.monotonic()
    is_over = within(90, has_ended, 0.5)
    print(f"MiB after {time.monotonic() - began:.0f} s:", peaks, "deaths:", len(deaths))
    print(*[line[:200] for line in cluster.log("n0").splitlines()[-6:]], sep="\n")
shutil.rmtree(cluster.dir)
promises(
    (not deaths, f"nodes died {len(deaths)} times after the cutoff"),
    (is_over, "the vote has no result"),
    (max(peaks.values()) <= 1024, f"a node took {max(peaks.values())} MiB for 400 ballots, where `preflight` gave {expected:.0f}"),
)
