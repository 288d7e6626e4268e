"""Runs one job as a process, with its output in a file."""

import contextlib
import functools
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path

from . import node_logs
from .job import TARGET, Job, Outcome

PATH = f"{Path.home()}/.cargo/bin:{TARGET}/tools/node/bin:{os.environ['PATH']}:{TARGET}/tools/bin:/usr/sbin:/sbin"
AS_ROOT = [] if os.geteuid() == 0 else ["--map-root-user"]
ISOLATED = ["unshare", *AS_ROOT, "--net", "--mount", "--pid", "--mount-proc", "--kill-child", "sh", "-c", 'ip link set lo up && "$@"; exit', "sh"]
# With only loopback, a browser tells its pages that they are offline. This link leads nowhere, and has no IPv6 address,
# whose late arrival would make Chromium drop its connections.
ONLINE = ["sh", "-ec", """
    ip link add here type veth peer name there
    ip address add 192.0.2.1/32 dev here
    for end in here there; do ip link set $end addrgenmode none up; done
    exec "$@"
""", "sh"]
# Linux shares the cores among sessions before it looks at priorities, so a job's session must yield too. Only root may set
# that more often than ten times a second.
YIELDING = ["sh", "-c", """
    for try in 1 2 3 4 5; do echo "$0" >/proc/self/autogroup && break; sleep 0.2; done 2>/dev/null
    exec nice -n "$0" "$@"
"""]
WHEN_IDLE = ["chrt", "--idle", "0"]


def environment() -> dict[str, str]:
    # A make within a job must not take over the options of the make that started the runner.
    inherited = {name: value for name, value in os.environ.items() if name not in ("MAKEFLAGS", "MFLAGS", "MAKELEVEL")}
    return {"PROPTEST_RNG_SEED": "1"} | inherited | {"PATH": PATH}


@functools.cache
def is_allowed(*wrapper: str) -> bool:
    return subprocess.run(["env", *wrapper, "true"], env=environment(), capture_output=True).returncode == 0


class Process:
    def __init__(self, job: Job, cores: Sequence[int], log: Path, began_s: float) -> None:
        self.job, self.log, self.began_s, self.began = job, log, began_s, time.monotonic()
        self.scratch = tempfile.TemporaryDirectory(prefix="parmix-", ignore_cleanup_errors=True)
        command = [] if job.is_timed else [*YIELDING, "19", *(WHEN_IDLE if is_allowed(*WHEN_IDLE) else [])]
        command += ["taskset", "--cpu-list", ",".join(map(str, cores))]
        settings = environment() | job.environment
        if job.is_isolated:
            command += ISOLATED
            settings["TMPDIR"] = self.scratch.name
        if job.limit_s:
            command += ["timeout", "--foreground", "--verbose", "--kill-after", "10", str(job.limit_s)]
        log.parent.mkdir(parents=True, exist_ok=True)
        with log.open("wb") as output:
            self.child = subprocess.Popen(
                [*command, *job.command], cwd=job.folder, env=settings, start_new_session=True,
                stdin=subprocess.DEVNULL, stdout=output, stderr=output,
            )

    def poll(self) -> Outcome | None:
        # It is reaped only after its group is killed, so that its id cannot name another process by then.
        if not os.waitid(os.P_PID, self.child.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
            return None
        self.signal(signal.SIGKILL)
        _, status, usage = os.wait4(self.child.pid, 0)
        self.child.returncode = os.waitstatus_to_exitcode(status)
        seconds = time.monotonic() - self.began
        output = self.log.read_text(errors="replace")
        has_passed, words = self.job.judge(self.child.returncode, output)
        if has_passed is False:
            with contextlib.suppress(OSError):
                output += node_logs.excerpts(Path(self.scratch.name), output)
                self.log.write_text(output)
        self.scratch.cleanup()
        return Outcome(self.job, has_passed, words, output, self.log, self.began_s, seconds, usage.ru_utime + usage.ru_stime)

    def signal(self, number: signal.Signals) -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.child.pid, number)
