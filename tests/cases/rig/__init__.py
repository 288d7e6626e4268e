"""What the cases share. `cluster` follows the guides, `links` slows a cluster's links, and `strangers` attacks a rehearsal.

Each other module serves the cases of one subject, and says which.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

# Exit codes that neither Python nor `timeout` uses.
BROKEN = 10
NEEDS_ROOT = 11
DAY = 24 * 3600
ROOT = Path(__file__).resolve().parents[3]
TOOLS = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "tools"
OLD_PARMIX = str(Path(os.environ.get("OLD_BIN", TOOLS / "parmix-0.3.0")) / "parmix")
LAST_PARMIX = str(Path(os.environ.get("LAST_BIN", TOOLS / "parmix-0.4.0")) / "parmix")
PARMIX_0_5 = str(TOOLS / "parmix-0.5.0" / "parmix")
CONTROL = "--control" in sys.argv[2:]
NOBODY = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]


def program(name):
    return Path(sys.argv[1]) / name


def promise(holds, words):
    """Ends the case as an expected failure, unless the promise holds."""
    if not holds:
        print("BROKEN:", words)
        sys.exit(BROKEN)


def promises(*pairs):
    """As `promise`, for several at once. It names each that is broken."""
    broken = [words for holds, words in pairs if not holds]
    promise(not broken, "\nBROKEN: ".join(broken))


def need_another_user():
    if subprocess.run([*NOBODY, "true"]).returncode:
        sys.exit(NEEDS_ROOT)


def edit(path, old, new):
    text = path.read_text()
    assert old in text, f"{path.name} lacks {old}"
    path.write_text(text.replace(old, new))


def within(seconds, test, every_s=0.2):
    """The first true answer of `test`, or None if there is none in time. A stall of the host does not cost it its last look."""
    end = time.monotonic() + seconds
    while not (found := test()):
        if time.monotonic() >= end:
            return None
        time.sleep(every_s)
    return found


def until(what, test, seconds=180, every_s=0.2):
    """Waits for a step of the set-up. If that never comes, the case has broken."""
    found = within(seconds, test, every_s)
    assert found, f"waited {seconds} s for {what}"
    return found
