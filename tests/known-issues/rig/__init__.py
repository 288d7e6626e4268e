"""What the cases share. `cluster` follows the guides, `links` slows a cluster's links, and `strangers` attacks a rehearsal."""

import sys
import time
from pathlib import Path

# Exit codes that neither Python nor `timeout` uses.
BROKEN = 10
NEEDS_ROOT = 11
DAY = 24 * 3600
ROOT = Path(__file__).resolve().parents[3]


def program(name):
    return Path(sys.argv[1]) / name


def promise(holds, words):
    """Ends the case as an expected failure, unless the promise holds."""
    if not holds:
        print("BROKEN:", words)
        sys.exit(BROKEN)


def within(seconds, test):
    """The first true answer of `test`, or None if there is none in time."""
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        if found := test():
            return found
        time.sleep(0.2)
    return None


def until(what, test, seconds=180):
    """Waits for a step of the set-up. If that never comes, the case has broken."""
    found = within(seconds, test)
    assert found, f"waited {seconds} s for {what}"
    return found
