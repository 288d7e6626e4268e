"""A command fails, and the disk that its errors go to is full."""

import subprocess
import sys
from pathlib import Path

from rig import promise

command = [Path(sys.argv[1], "parmix"), "explain", "no-such-manifest.json"]
assert subprocess.run(command, capture_output=True).returncode == 1
with open("/dev/full", "w") as full:
    code = subprocess.run(command, stderr=full).returncode
assert code in (1, 101), code
promise(code == 1, "a command that cannot write its error exits with 101, which is no documented code")
