"""What each job has been measured to take, and so what is reserved for it."""

from collections.abc import Iterable
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from .job import ROOT, Job

COSTS = ROOT / "tests/costs.txt"
HEADING = "# Each job's seconds of CPU, its seconds, and its name. `tests/run --record` writes this from the last run.\n"
# A timed job works in bursts, so it reserves this many times the CPU that it uses on average.
HEADROOM = 1.5


class Cost(NamedTuple):
    cpu_s: float
    seconds: float


def read(path: Path = COSTS) -> dict[str, Cost]:
    lines = path.read_text().splitlines() if path.exists() else []
    rows = (line.split(maxsplit=2) for line in lines if line and not line.startswith("#"))
    return {name: Cost(float(cpu_s), float(seconds)) for cpu_s, seconds, name in rows}


def write(costs: Iterable[tuple[str, Cost]], path: Path = COSTS) -> None:
    path.write_text(HEADING + "".join(f"{cost.cpu_s:.0f} {max(cost.seconds, 1):.0f} {name}\n" for name, cost in sorted(costs)))


def measured(job: Job, costs: dict[str, Cost]) -> Job:
    """The job with its measured length and reservation. A timed job that was never measured is taken to use half a core."""
    if not job.cores:
        return job
    cost = costs.get(job.id, Cost(job.seconds / 2, job.seconds))
    wanted = min(HEADROOM * cost.cpu_s / cost.seconds, job.visible_cores or float("inf")) if job.is_timed else 0
    return replace(job, seconds=cost.seconds, cores=max(job.cores, wanted))
