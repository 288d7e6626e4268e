"""From before the close until after the cutoff the threads of every public port stand still, and the boards run on.
Members wait in the kernel's backlog. The lab knows of no fault, so it objects to the extension."""

import contextlib
import ctypes
from pathlib import Path

from rig import promise
from rig.strangers import Rehearsal, wait_until

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
ptrace = ctypes.CDLL(None).ptrace


def read(path):
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return b""


shape = "-n 60 --window-s 6 --closing-s 4 --servers 3 --tolerate 1 --steady --tidy --browsers --think-s 1 --auto-extend-s 120"
run = Rehearsal(shape, flags="--no-mirror --crowded")
wait_until(run.cutoff - 7)
nodes = [it.parent for it in Path("/proc").glob("[0-9]*/cmdline") if bytes(run.out / "nodes") in read(it)]
threads = [int(it.parent.name) for node in nodes for it in node.glob("task/*/comm") if read(it) == b"port intake\n"]
assert threads
for thread in threads:
    assert ptrace(SEIZE, thread, None, None) == 0 and ptrace(INTERRUPT, thread, None, None) == 0
wait_until(run.cutoff + 3)
for thread in threads:
    assert ptrace(DETACH, thread, None, None) == 0
run.finish()
early, lost = run.lost()
promise(lost == 0, f"{lost} of {early} ballots that were cast by the close have no receipt")
