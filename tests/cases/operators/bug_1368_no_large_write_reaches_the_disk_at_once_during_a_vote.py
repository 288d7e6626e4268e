"""One server takes 40,000 ballots, and mixes them early. A sync or a write-back that carried megabytes would hold up the board's."""

import json
import re
import subprocess
import tempfile
from collections import defaultdict
from pathlib import Path

from rig import program, promise

DIR, PAGE, MOST_BYTES = Path(tempfile.mkdtemp()), 4096, 2 << 20
CALL = re.compile(r"\d+ +([\d.]+) (\w+)\(\d+<([^>]*/(?:inputs|blobs)/[^>]*)>(.*)")

shape = "-n 40000 --servers 1 --tolerate 0 --witnesses 0 --batches 2 --full-comments --steady --tidy --window-s 30 --closing-s 2"
subprocess.run([program("parmix-lab"), "workload", "vote", *shape.split(), "--early-seal-s", "6"], cwd=DIR, check=True)
trace = "strace -f --seccomp-bpf -qq -ttt -y -s0 -o trace -e trace=write,pwrite64,sync_file_range,fsync,fdatasync"
subprocess.run([*trace.split(), program("parmix-lab"), "rehearse", "vote", "--out", "out", "--no-auditor"], cwd=DIR, check=True)
times = json.loads((DIR / "out/manifest.json").read_text())["times"]

dirty, sent = defaultdict(set), []
for at_s, call, path, rest in (found.groups() for line in (DIR / "trace").open() if (found := CALL.match(line))):
    numbers = [int(it) for it in re.findall(r", (\d+)", rest)]
    if call in ("write", "pwrite64"):
        # A blob is written whole, in one call.
        length, start = (*numbers, 0)[:2]
        dirty[path].update(range(start // PAGE, (start + length - 1) // PAGE + 1))
    else:
        pages = dirty[path] & set(range(numbers[0] // PAGE, -(-sum(numbers) // PAGE))) if numbers else set(dirty[path])
        dirty[path] -= pages
        if times["open_ms"] + 1000 < 1000 * float(at_s) < times["cutoff_ms"]:
            sent.append((PAGE * len(pages), call, path))

print("the largest:", *sorted(sent)[-3:], sep="\n")
assert sum(size for size, *_ in sent) > 2 * MOST_BYTES, "too little was written during the vote"
promise(max(sent)[0] <= MOST_BYTES, f"one call sent {max(sent)[0]} bytes to the disk")
