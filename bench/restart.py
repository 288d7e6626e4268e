#!/usr/bin/env python3
"""Times how long a node takes from its start until it has replayed its board.

    parmix-lab rehearse W --out O --keep-nodes
    taskset -c 0-1 bench/restart.py target/release/parmix O/nodes/0 INPUTS [--cold]

With --cold, the node's files are first dropped from the page cache.
"""

import json
import os
import resource
import subprocess
import sys
import time
import urllib.request
from pathlib import Path


def drop_from_cache(folder):
    for path in folder.rglob("*"):
        if path.is_file():
            with open(path) as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def inputs_at(url):
    try:
        with urllib.request.urlopen(f"{url}/v1/status", timeout=2) as answer:
            return json.load(answer)["inputs"]
    except OSError:
        return 0


def main():
    parmix, folder, inputs = sys.argv[1], Path(sys.argv[2]), int(sys.argv[3])
    manifest = json.loads(next(folder.glob("rounds/*/manifest.json")).read_text())
    url = manifest["servers"][int(folder.name)]["url"]
    if "--cold" in sys.argv:
        drop_from_cache(folder)
    started = time.monotonic()
    node = subprocess.Popen([parmix, "serve", folder], stderr=subprocess.DEVNULL)
    while node.poll() is None and inputs_at(url) < inputs:
        time.sleep(0.05)
    seconds = time.monotonic() - started
    node.terminate()
    node.wait()
    used = resource.getrusage(resource.RUSAGE_CHILDREN)
    print(f"{inputs} inputs: {seconds:.2f} s, {used.ru_utime + used.ru_stime:.2f} s of CPU, {used.ru_maxrss >> 10} MiB")


if __name__ == "__main__":
    main()
