#!/usr/bin/env python3
"""Prints what this machine's cores, link and disk have done so far, ten times a second, until it is stopped.

    bench/machine_load.py > machine-4.log &        # beside node 4
    bench/machine_load.py > machine-auditor.log &

`bench/phases.py` reads the lines together with the nodes' events.
"""

import json
import os
import time
from pathlib import Path

TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


def reading() -> dict[str, int]:
    """Running totals: the cores' time in ms, the bytes of the interface that has received most, and the ms for which the busiest disk had a request."""
    ticks = Path("/proc/stat").read_text().split(maxsplit=9)[1:9]
    user, nice, system, idle, iowait, irq, softirq, steal = (TICK_MS * int(it) for it in ticks)
    interfaces = [line.replace(":", " ").split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    received, sent = max(((int(it[1]), int(it[9])) for it in interfaces if it[0] != "lo"), default=(0, 0))
    disk_ms = max(int(line.split()[12]) for line in Path("/proc/diskstats").read_text().splitlines())
    cores = {"programs_ms": user + nice, "kernel_ms": system + irq + softirq, "stolen_ms": steal, "idle_ms": idle + iowait}
    return cores | {"received": received, "sent": sent, "disk_ms": disk_ms}


def main() -> None:
    while True:
        print(json.dumps({"event": "machine", "at_ms": time.time_ns() // 10**6} | reading()), flush=True)
        time.sleep(0.1)


if __name__ == "__main__":
    main()
