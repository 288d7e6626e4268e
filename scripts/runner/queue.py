"""Decides which job starts next, and on which cores. It has no clock and starts nothing.

Timed jobs reserve no more cores than there are. They use under half of what they reserve, so the jobs that only compute
have a budget of their own, at a priority at which they yield at once. No priority shares out the disk, the caches or a
virtual machine's host. So the builds come before the timed jobs, and the other budget shrinks while those run.
"""

from collections import Counter
from collections.abc import Sequence

from .job import Job

# A smaller machine has neither the memory nor the slack for both kinds at once.
MIN_CORES_TO_OVERLAP = 8
# Builds have long stretches on one core, so the jobs that only compute may reserve this many times the cores.
OVERBOOKING = 1.5
SHARE_BESIDE_TIMED = 0.5


class Queue:
    def __init__(self, cores: Sequence[int]) -> None:
        self.cores = cores
        # Each with how long its stage will still take when it starts. The builds come first, and then the longest.
        self.waiting: list[tuple[float, Job]] = []
        # Each with the cores that it may use.
        self.running: dict[Job, Sequence[int]] = {}
        self.max_at_once: dict[str, int] = {}

    def add(self, jobs: Sequence[Job], max_at_once: int) -> None:
        """Takes the jobs of one stage."""
        shorter_s = 0.0
        for job in sorted(jobs, key=lambda job: job.seconds):
            self.max_at_once[job.stage] = max_at_once
            self.waiting.append((job.seconds + shorter_s / max_at_once, job))
            shorter_s += job.seconds
        self.waiting.sort(key=lambda entry: (not entry[1].fills_disk, -entry[0]))

    def start_next(self) -> Job | None:
        """A job that does not fit keeps later ones of its kind waiting, or small ones would pass it for ever."""
        in_stage = Counter(job.stage for job in self.running)
        full: set[bool] = set()
        has_builds = any(job.fills_disk for job in [*self.running, *(job for _, job in self.waiting)])
        for place, (_, job) in enumerate(self.waiting):
            if has_builds and job.has_deadlines:
                continue
            lane = self.lane(job)
            if lane in full or in_stage[job.stage] >= self.max_at_once[job.stage]:
                continue
            reserved = sum(other.cores for other in self.running if self.lane(other) == lane)
            if reserved and job.cores and reserved + job.cores > self.budget(lane):
                full.add(lane)
                continue
            del self.waiting[place]
            self.running[job] = self.least_loaded(job.visible_cores or len(self.cores))
            return job
        return None

    def end(self, job: Job) -> None:
        del self.running[job]

    def lane(self, job: Job) -> bool:
        return job.is_timed or len(self.cores) < MIN_CORES_TO_OVERLAP

    def budget(self, lane: bool) -> float:
        if lane:
            return len(self.cores)
        return len(self.cores) * (SHARE_BESIDE_TIMED if any(job.has_deadlines for job in self.running) else OVERBOOKING)

    def least_loaded(self, count: int) -> list[int]:
        load = dict.fromkeys(self.cores, 0.0)
        for job, cores in self.running.items():
            for core in cores:
                load[core] += job.cores / len(cores) if job.is_timed else 0
        return sorted(sorted(self.cores, key=load.__getitem__)[:count])
