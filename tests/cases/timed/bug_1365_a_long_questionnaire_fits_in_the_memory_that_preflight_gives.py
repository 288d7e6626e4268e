"""2,000 members answer 6,000 questions of three options each, which fit in a ballot. `preflight` passes with `memory_mib = 1024`.

In the control a ballot is just as wide, with one question and a comment.
"""

import json
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from rig import CONTROL, program, promises
from rig.large_votes import estimate_mib

MEMBERS, BUDGET_MIB = 2000, 1024
QUESTIONS, COMMENT_BYTES = (1, 1490) if CONTROL else (6000, 0)
folder, dice = Path(tempfile.mkdtemp()), random.Random(1)
(folder / "round.json").write_text(json.dumps({
    "members": MEMBERS, "window_s": 10, "closing_s": 4, "auto_extend_s": 600, "servers": 4, "tolerate": 1, "batches": 1,
    "questions": [{"options": 3, "max": 1}] * QUESTIONS, "comment_bytes": COMMENT_BYTES,
}))
with open(folder / "clients.jsonl", "w") as file:
    for member in range(MEMBERS):
        choices = [[it] for it in dice.choices(range(3), k=QUESTIONS)]
        ballot = {"member": member, "choices": choices, "comment": "x" * COMMENT_BYTES}
        print(json.dumps({"id": member, "at_ms": 4 * member, "via": member % 4, "do": "submit", **ballot}), file=file)

rehearse = [program("parmix-lab"), "rehearse", folder, "--memory-mib", str(BUDGET_MIB), "--threads", "2"]
where = ["--hosts", "127.0.0.1", "--seed", "case", "--open-at", str(int(time.time()) + 600)]
subprocess.run([*rehearse, "--out", folder / "dry", "--prepare", *where], check=True, capture_output=True)
expected = estimate_mib(subprocess.run([program("parmix"), "preflight", folder / "dry/nodes/0"], capture_output=True, text=True).stdout)
subprocess.run([*rehearse, "--out", folder / "out", "--wait-for-mirrors"], check=True)
summary = json.loads((folder / "out/summary.json").read_text())
shutil.rmtree(folder)
server, auditor = summary["peak_rss_mib"], summary["auditor_rss_mib"]
print(f"the largest server took {server:.0f} MiB, and the auditor {auditor:.0f}")
promises(
    (server <= expected, f"a server took {server:.0f} MiB for {MEMBERS} ballots, where `preflight` gave {expected:.0f} and its budget is {BUDGET_MIB}"),
    (auditor <= 1024, f"`verify --follow` took {auditor:.0f} MiB"),
)
