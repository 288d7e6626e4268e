"""Stopping single threads of a node, as a machine with other work does."""

import contextlib
import ctypes
import os
from pathlib import Path

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17
ANY_THREAD = 0x40000000
ptrace = ctypes.CDLL(None).ptrace


def read(path):
    """A file of a process or a thread, which is empty if that has ended."""
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return b""


def named(process, name):
    return [int(it.name) for it in Path(f"/proc/{process}/task").iterdir() if read(it / "comm") == f"{name}\n".encode()]


@contextlib.contextmanager
def stopped(threads):
    for thread in threads:
        assert ptrace(SEIZE, thread, None, None) == ptrace(INTERRUPT, thread, None, None) == 0
    try:
        yield
    finally:
        for thread in threads:
            os.waitpid(thread, ANY_THREAD)
            assert ptrace(DETACH, thread, None, None) == 0
