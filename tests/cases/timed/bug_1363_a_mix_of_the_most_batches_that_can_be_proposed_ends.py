"""270,000 narrow ballots are mixed in 64 batches, which is the most that `propose` allows. There is no fault.

In the control the batches are the default. Give it a TMPDIR in memory.
"""

import json
import shutil
import subprocess
import tempfile
from pathlib import Path

from rig import CONTROL, program, promises

PATIENCE_S = 240
folder, lab = Path(tempfile.mkdtemp()), program("parmix-lab")
shape = "-n 270000 --members 270000 --window-s 40 --closing-s 4 --comment-bytes 0 --known 0 --tidy --servers 4 --tolerate 1 --early-seal-s 0"
shape += f" --auto-extend-s 60 --give-up-s {PATIENCE_S - 60}" + ("" if CONTROL else " --batches 64")
subprocess.run([lab, "workload", folder / "vote", *shape.split()], check=True, capture_output=True)
subprocess.run([lab, "rehearse", folder / "vote", "--out", folder / "out", "--no-receipts"])
summary = json.loads((folder / "out/summary.json").read_text())
shutil.rmtree(folder)
print({key: summary[key] for key in ("outcome", "close_to_result_s", "peak_rss_mib", "server_cpu_s", "duplicated_shuffles")})
promises(
    (summary["outcome"] == "published", f"there is no result {PATIENCE_S} s after the cutoff"),
    ((summary["peak_rss_mib"] or 0) <= 1024, f"a server took {summary['peak_rss_mib']} MiB"),
)
