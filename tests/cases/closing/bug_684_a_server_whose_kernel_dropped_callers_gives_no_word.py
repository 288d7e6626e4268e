"""`net.core.somaxconn` is 1, and across the close the ports' threads stand still for 0.4 s in each 0.5 s. The kernel
then drops most callers. `--control` has the same stalls, with the usual 4,096.
The lab knows of no fault, so it objects to any extension."""

import os
import re
import subprocess
import time
from pathlib import Path

from rig import CONTROL, promise, threads
from rig.strangers import Rehearsal, wait_until

PERIOD_S, WORDS = 10, 4


def dropped():
    """By port, how many packets of callers the kernel has dropped."""
    listeners = subprocess.run(["ss", "-HOltnm"], capture_output=True, text=True, check=True).stdout
    return {int(port): int(count) for port, count in re.findall(r"^\S+ +\d+ +\d+ +\S+:(\d+) .*,d(\d+)\)", listeners, re.M)}


def earliest_word(close, drops):
    """A word needs a whole period from the close on, with no caller dropped in its first half."""
    start = close
    for after, by in drops:
        if start < after and by <= start + PERIOD_S / 2:
            start = after
    return start + PERIOD_S


# This setting belongs to the case's own network namespace.
Path("/proc/sys/net/core/somaxconn").write_text("4096" if CONTROL else "1")
shape = "-n 600 --window-s 3 --last-ms 0 --steady --tidy --browsers --comment-bytes 0 --think-s 2 --auto-extend-s 1800"
# With cores to spare, nearly every caller gets through between two stalls. Even with four it is a matter of chance.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])
latest_due_s = 0
for _ in range(8):
    run = Rehearsal(shape, flags="--no-mirror --crowded")
    wait_until(run.cutoff - 12)
    ports = run.threads("port intake")
    drops = {node.ports["http"]: [] for node in run.nodes[: run.round["servers"]]}
    counted_at, counts = time.time(), dropped()
    while time.time() < run.cutoff:
        with threads.stopped(ports):
            time.sleep(0.4)
        now, latest = time.time(), dropped()
        for port, spans in drops.items():
            if latest[port] > counts[port]:
                spans.append((counted_at, time.time()))
        counted_at, counts = now, latest
        wait_until(now + 0.1)
    summary = run.finish()
    early, lost = run.lost()
    close = run.cutoff - PERIOD_S
    due_s = sorted(earliest_word(close, spans) for spans in drops.values())[WORDS - 1] - close
    print(f"The kernel dropped {sum(counts.values())} packets. The seal was due {due_s:.1f} s after the close, and came after {summary['close_to_seal_s']}.")
    promise(lost == 0, f"the servers gave their word, and {lost} of {early} members who came before the close have no receipt")
    promise(summary["close_to_seal_s"] >= due_s, "the servers gave their word, though their kernels had dropped callers")
    latest_due_s = max(latest_due_s, due_s)
assert CONTROL or latest_due_s > PERIOD_S + 1, "no kernel dropped a caller in the first half, so no play showed anything"
