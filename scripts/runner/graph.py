"""Runs stages side by side, each once those that it comes after have passed. A failure stops only what comes after it."""

import os
import re
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path

from . import costs
from .job import Job, Outcome, Stage
from .launch import Process
from .queue import Queue

# Setting up takes a timed job the most CPU, so they start one by one.
START_GAP_S = 0.25
POLL_S = 0.05
# With this share of the process ids in use, jobs wait. Those that have just started have yet to take theirs.
MAX_SHARE_OF_IDS = 0.6


@dataclass
class Progress:
    """How far one stage has got."""

    stage: Stage
    # None until the stage has begun.
    count: int | None = None
    outcomes: list[Outcome] = field(default_factory=list)
    is_skipped: bool = False
    # Why it could not begin.
    obstacle: str = ""

    @property
    def has_ended(self) -> bool:
        return len(self.outcomes) == self.count

    @property
    def failures(self) -> list[Outcome]:
        return [outcome for outcome in self.outcomes if outcome.has_passed is False]

    @property
    def has_failed(self) -> bool:
        return bool(self.obstacle or self.failures)


@dataclass
class Graph:
    stages: Sequence[Stage]
    logs: Path
    on_outcome: Callable[[Outcome], None]
    may_skip: Callable[[Stage], bool] = lambda _: False

    def run(self) -> list[Progress]:
        self.progress = {stage.name: Progress(stage) for stage in self.stages}
        self.queue, self.costs = Queue(sorted(os.sched_getaffinity(0))), costs.read()
        processes: list[Process] = []
        began = next_start = time.monotonic()
        for number in signal.SIGTERM, signal.SIGHUP:
            signal.signal(number, lambda *_: sys.exit("The tests were stopped."))
        try:
            while not all(progress.has_ended for progress in self.progress.values()):
                self.begin_stages()
                has_room = not processes or share_of_process_ids() < MAX_SHARE_OF_IDS
                if has_room and time.monotonic() >= next_start and (job := self.queue.start_next()):
                    log = self.logs / (re.sub(r"[^\w./-]+", "-", job.id)[:240] + ".log")
                    processes.append(Process(job, self.queue.running[job], log, time.monotonic() - began))
                    next_start = time.monotonic() + START_GAP_S * job.is_timed
                time.sleep(POLL_S)
                for process in list(processes):
                    if outcome := process.poll():
                        processes.remove(process)
                        self.queue.end(outcome.job)
                        self.progress[outcome.job.stage].outcomes.append(outcome)
                        self.on_outcome(outcome)
        finally:
            stop(processes)
        return list(self.progress.values())

    def begin_stages(self) -> None:
        for progress in self.progress.values():
            stage = progress.stage
            earlier = [self.progress[name] for name in stage.after]
            if progress.count is not None or not all(other.has_ended for other in earlier):
                continue
            progress.count = 0
            if failed := [other.stage.name for other in earlier if other.has_failed]:
                progress.obstacle = f"it needs {' and '.join(failed)}"
                continue
            try:
                progress.is_skipped = self.may_skip(stage)
                jobs = [] if progress.is_skipped else self.jobs_of(stage)
            except (OSError, LookupError, subprocess.CalledProcessError) as error:
                progress.obstacle = f"{error} {getattr(error, 'stderr', '')}".strip()
                continue
            progress.count = len(jobs)
            self.queue.add(jobs, stage.max_at_once)

    def jobs_of(self, stage: Stage) -> list[Job]:
        jobs = [costs.measured(replace(job, stage=stage.name), self.costs) for job in stage.jobs()]
        if not jobs:
            raise LookupError("it has no such job")
        return jobs


def share_of_process_ids() -> float:
    threads = int(Path("/proc/loadavg").read_text().split()[3].partition("/")[2])
    return threads / int(Path("/proc/sys/kernel/pid_max").read_text())


def stop(processes: Sequence[Process]) -> None:
    """Programs such as nextest end their own children on SIGTERM."""
    for process in processes:
        process.signal(signal.SIGTERM)
    time.sleep(1 if processes else 0)
    for process in processes:
        process.signal(signal.SIGKILL)
