"""Three liars leave their blobs with one honest server, which is lost for good. The round has 32 tracks."""

import json
import subprocess
import tempfile
from datetime import datetime
from pathlib import Path

from rig import program, promise

LIARS, HOLDER = [3, 4, 5], 6
# In place of ten minutes.
WAIT_S = 10


def play():
    folder, lab = Path(tempfile.mkdtemp()), program("parmix-lab")
    shape = "-n 300 --window-s 4 --tidy --constituencies 16 --by-constituency --give-up-s 400"
    subprocess.run([lab, "workload", folder / "vote", *shape.split()], check=True, capture_output=True)
    faults = [{"after": "decrypt", "server": HOLDER, "do": "kill"}]
    for liar in LIARS:
        faults.append({"do": "misbehave", "server": liar, "as": "ration", "from": "setup"})
        faults.append({"do": "misbehave", "server": liar, "as": "withhold", "from": "decrypt"})
    (folder / "vote/faults.jsonl").write_text("".join(json.dumps(fault) + "\n" for fault in faults))
    flags = f"--threads 1 --remix-after-ms {1000 * WAIT_S} --no-auditor --wait-for-mirrors"
    subprocess.run([lab, "rehearse", folder / "vote", "--out", folder / "out", *flags.split()], check=True)

    log = (folder / "out/logs/node-0.log").read_text().splitlines()
    times = [datetime.fromisoformat(line[:26]) for line in log if "mixed again" in line]
    assert times, "no blob was lost"
    gaps = [(later - earlier).total_seconds() for earlier, later in zip(times, times[1:])]
    waits = 1 + sum(gap > WAIT_S for gap in gaps)
    return len(times), waits


# How many tracks lose a blob is partly chance, and the promise is for every round.
for _ in range(4):
    remixes, waits = play()
    promise(waits <= 2, f"{remixes} remixes took {waits} waits")
