"""The cases with real processes. Those of open bugs must end by finding their promise broken, and all others must pass."""

import functools
import os
import re
import sys
from pathlib import Path

from .job import CORES, MAX_VISIBLE_CORES, ROOT, TARGET, Job

OPEN = ROOT / "tests/known-issues"
# The folder that holds the rig.
CASES = ROOT / "tests/cases"
# The rig's exit codes.
BROKEN, NEEDS_ROOT = 10, 11
LIMIT_S = 1500
# Most cases wait for most of their time.
MIN_CORES = 0.4
# Many cases that all saw every core would use up the kernel's process ids.
VISIBLE_CORES = 4
# A case that plays a rehearsal or a crowd, or races a deadline, reserves this much and sees more cores.
DEMANDING_CORES = 1.5
DEMANDING = re.compile(r"parmix-lab|rig\.(strangers|stress|eviction)\b")
DEMANDING_BUGS = {27, 54, 147, 270, 290, 680, 681, 682, 683, 684, 710, 778, 790, 812, 858, 1091, 1301, 1302, 1305, 1306, 1481}
# Memory grows with the threads, so a case that measures it sees every core.
MEASURES_MEMORY = re.compile("ru_maxrss|VmHWM|VmRSS")


def find(timed: bool = False) -> list[Path]:
    """The cases that need an idle machine, or else all the others."""
    found = {case for folder in (OPEN, CASES) for case in folder.rglob("bug_*.py")}
    return sorted(case for case in found if ("timed" in case.relative_to(ROOT).parts) == timed)


def is_open(case: Path) -> bool:
    return case.parent in (OPEN, OPEN / "timed")


def bug_of(case: Path) -> int:
    return int(case.name.split("_")[1])


def judge(must_hold: bool, code: int, _output: str) -> tuple[bool | None, str]:
    if code == 0:
        return must_hold, "passes" if must_hold else "THE PROMISE HELD: move the case to those of its topic"
    if code == BROKEN:
        return not must_hold, "THE BUG IS BACK" if must_hold else "fails as expected"
    if code == NEEDS_ROOT and os.geteuid() != 0:
        return None, "NOT RUN, since it needs two users and so root"
    return False, f"THE CASE BROKE, with exit code {code}"


def needs_of(case: Path) -> tuple[float, int]:
    """The cores that it reserves, and those that it sees."""
    text = case.read_text()
    if "timed" in case.relative_to(ROOT).parts:
        return CORES, CORES
    if MEASURES_MEMORY.search(text):
        return DEMANDING_CORES, CORES
    if bug_of(case) in DEMANDING_BUGS or DEMANDING.search(text):
        return DEMANDING_CORES, MAX_VISIBLE_CORES
    return MIN_CORES, VISIBLE_CORES


def job(case: Path, programs: Path = TARGET / "debug", control: bool = False) -> Job:
    with_playwright = TARGET / "tools/playwright/bin/python"
    cores, visible_cores = needs_of(case)
    return Job(
        case.stem,
        [with_playwright if with_playwright.exists() else sys.executable, "-u", case, programs, *["--control"] * control],
        cores=cores,
        visible_cores=visible_cores,
        is_timed=True,
        is_isolated=True,
        is_quiet=True,
        seconds=40,
        limit_s=LIMIT_S,
        environment={"PYTHONPATH": str(CASES)},
        judge=functools.partial(judge, control or not is_open(case)),
    )
