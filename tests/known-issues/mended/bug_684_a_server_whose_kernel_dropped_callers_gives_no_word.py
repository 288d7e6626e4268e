"""`net.core.somaxconn` is 1, and across the close the ports' threads stand still for 0.4 s in each 0.5 s. The kernel
then drops most callers. `--control` has the same stalls, with the usual 4,096.
The lab knows of no fault, so it objects to any extension."""

import os
import time
from pathlib import Path

from rig import CONTROL, promise, threads
from rig.strangers import Rehearsal, wait_until

FIRST_CUTOFF_MS = 13_000


def dropped():
    names, values = (line.split() for line in Path("/proc/net/netstat").read_text().splitlines()[:2])
    return int(values[names.index("ListenOverflows")])


# This setting belongs to the case's own network namespace.
Path("/proc/sys/net/core/somaxconn").write_text("4096" if CONTROL else "1")
shape = "-n 600 --window-s 3 --last-ms 0 --steady --tidy --browsers --comment-bytes 0 --think-s 2 --auto-extend-s 1800"
# With cores to spare, nearly every caller gets through between two stalls. Even with four it is a matter of chance.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
for _ in range(8):
    run = Rehearsal(shape, flags="--no-mirror --crowded")
    wait_until(run.cutoff - 12)
    ports = run.threads("port intake")
    while time.time() < run.cutoff:
        with threads.stopped(ports):
            time.sleep(0.4)
        time.sleep(0.1)
    summary = run.finish()
    early, lost = run.lost()
    print(f"The kernel dropped {dropped()} packets of callers. The final cutoff was {summary['cutoff_ms']} ms after the opening.")
    promise(lost == 0, f"the servers gave their word, and {lost} of {early} members who came before the close have no receipt")
    is_extended = summary["cutoff_ms"] > FIRST_CUTOFF_MS
    promise(is_extended or not dropped(), "the servers gave their word, though their kernels had dropped callers")
