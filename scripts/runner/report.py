"""Says how a run went. The last lines name every failure, so that the end of a log is enough."""

import re
from collections.abc import Sequence

from .graph import Progress
from .job import Outcome

MAX_OUTPUT_LINES = 80
# A panic, then compilers and linters, then each runner's tests. Each kind has its own share, so that none hides another.
CAUSES = [
    r"^.*panicked at .*\n.*",
    r"^(?:error(?:\[[\w-]+\])?: |.*: error(?: TS\d+)?: |Diff in |\[warn\] |journal/|.* does not apply).*",
    r"^(?: *(?:FAIL|TIMEOUT|SIG[A-Z]+) \[| *✖ |(?:FAIL|FAILED|ERROR|BROKEN|AssertionError): ).*|^.* \.\.\. FAILED$",
]
MAX_CAUSES_OF_A_KIND = 4


def minutes(seconds: float) -> str:
    return f"{round(seconds) // 60}:{round(seconds) % 60:02}"


def line(outcome: Outcome) -> str:
    return f"{outcome.job.id} ({outcome.seconds:.0f} s, {outcome.cpu_s:.0f} s of CPU): {outcome.words}"


def show(outcome: Outcome) -> None:
    if outcome.output.strip() and (outcome.has_passed is False or not outcome.job.is_quiet):
        print(outcome.output.strip("\n"))
    print(f"[{minutes(outcome.began_s + outcome.seconds)}] {line(outcome)}", flush=True)


def causes(output: str) -> list[str]:
    lines = []
    for pattern in CAUSES:
        distinct = list(dict.fromkeys(re.findall(pattern, output, re.MULTILINE)))
        lines += [cause.replace("\n", " ")[:300] for cause in distinct[:MAX_CAUSES_OF_A_KIND]]
    return lines


def row(progress: Progress) -> str:
    name, outcomes = progress.stage.name, progress.outcomes
    if not outcomes:
        return f"{name:<14}" + ("skipped: it has passed with the same inputs" if progress.is_skipped else f"NOT RUN: {progress.obstacle}")
    began_s = min(outcome.began_s for outcome in outcomes)
    ended_s = max(outcome.began_s + outcome.seconds for outcome in outcomes)
    times = [began_s, ended_s, ended_s - began_s, sum(outcome.cpu_s for outcome in outcomes)]
    passed = sum(outcome.has_passed is True for outcome in outcomes)
    return f"{name:<14}" + "".join(f"{minutes(time):>7}" for time in times) + f"  {passed} passed, {len(progress.failures)} failed"


def summary(stages: Sequence[Progress]) -> str:
    failures = [failure for progress in stages for failure in progress.failures]
    outcomes = [outcome for progress in stages for outcome in progress.outcomes]
    lines = []
    for failure in failures:
        lines += ["", f"--- The end of {failure.log}", *failure.output.splitlines()[-MAX_OUTPUT_LINES:]]
    lines += ["", f"{'stage':<14}" + "".join(f"{word:>7}" for word in ("began", "ended", "took", "CPU")), *map(row, stages)]
    ended_s = max((outcome.began_s + outcome.seconds for outcome in outcomes), default=0)
    lines.append(f"In all: {minutes(ended_s)}, with {minutes(sum(outcome.cpu_s for outcome in outcomes))} of CPU.")
    if any(progress.has_failed for progress in stages):
        lines += ["", "What failed:"]
        lines += [f"{progress.stage.name} was not run: {progress.obstacle}" for progress in stages if progress.obstacle]
        for failure in failures:
            lines += [line(failure), *(f"    {cause}" for cause in causes(failure.output))]
    return "\n".join(lines)
