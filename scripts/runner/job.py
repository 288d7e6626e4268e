"""What the runner runs."""

import os
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
CORES = len(os.sched_getaffinity(0))
# Eleven nodes that see 32 cores start 2,200 threads, and Linux often has 32,768 process ids. So timed tests see no more than this.
MAX_VISIBLE_CORES = 16

# Takes a job's exit code and output. Returns whether it passed, which is None if it could not run here, and the words for that.
Judge = Callable[[int, str], tuple[bool | None, str]]


def by_exit_code(code: int, _output: str) -> tuple[bool, str]:
    return (True, "passes") if code == 0 else (False, f"FAILS with exit code {code}")


@dataclass(eq=False)
class Job:
    name: str
    command: Sequence[str | Path]
    # The least that is reserved for it. A timed job gets more if it has been measured to need more. One with none starts at once.
    cores: float
    # A timed job has deadlines, so it needs its cores at once. Any other only computes, and runs when they are idle.
    is_timed: bool = False
    # Its usual length, if it has never been measured.
    seconds: float = 60
    # Programs start threads for each core that they see, so a job may be held to so many.
    visible_cores: int | None = None
    # Whether it has a network, mounts, process ids and a temporary folder of its own.
    is_isolated: bool = False
    # A compiler's writes delay every node's syncs, whatever its priority. So timed jobs wait until such a job has ended.
    fills_disk: bool = False
    # Only a hang takes this long.
    limit_s: int | None = None
    folder: Path = ROOT
    environment: dict[str, str] = field(default_factory=dict)
    judge: Judge = by_exit_code
    # Whether its output is shown only if it fails.
    is_quiet: bool = False
    stage: str = ""

    @property
    def has_deadlines(self) -> bool:
        """A preparation has a timed job's priority, and no deadline."""
        return self.is_timed and self.cores > 0

    @property
    def id(self) -> str:
        return f"{self.stage}/{self.name}" if self.name else self.stage


@dataclass(frozen=True)
class Inputs:
    """All that a stage's outcome depends on."""

    # These crates with their tests, and the workspace's crates that they use.
    crates: Sequence[str] = ()
    paths: Sequence[str] = ()
    # Shell commands that print a version, or a setting.
    facts: Sequence[str] = ()


@dataclass(eq=False)
class Stage:
    name: str
    # Called once the stages in `after` have passed.
    jobs: Callable[[], list[Job]]
    after: Sequence[str] = ()
    # What scripts/install.sh must install for it.
    tools: Sequence[str] = ()
    max_at_once: int = CORES
    # A stage that names its inputs is skipped if it has passed with the same.
    inputs: Inputs | None = None


@dataclass
class Outcome:
    job: Job
    has_passed: bool | None
    words: str
    output: str
    log: Path
    began_s: float
    seconds: float
    cpu_s: float
