"""Runs the tests. With no arguments it runs those of `make test`.

A stage that is named runs whole, even if it has passed with the same inputs. STAGE/WORD runs the stage's jobs that have
that word in their names, as in cases/bug_31_ or browsers/closing. Each job's output is kept in target/test-logs.
"""

import argparse
import functools
import shutil
import subprocess
import sys
from collections.abc import Callable, Sequence
from dataclasses import replace

from . import costs, passes, report
from .graph import Graph, Progress
from .job import ROOT, TARGET, Job, Stage
from .launch import environment
from .stages import PREPARATIONS, SOAK, all_stages, install_command

LOGS = TARGET / "test-logs"
FAILED, LAST_COSTS, PASSED_HERE = LOGS / "failed.txt", LOGS / "costs.txt", TARGET / "passes.txt"


def choose(wanted: Sequence[str]) -> tuple[list[Stage], list[str]]:
    """The wanted stages and jobs with the stages that they come after, and the tools for them."""
    known = {stage.name: stage for stage in all_stages([], builds_tests=False)}
    words: dict[str, list[str]] = {}
    for name, _, word in (text.partition("/") for text in wanted):
        if name not in known:
            sys.exit(f"There is no stage {name}. These are: {' '.join(known)}")
        words.setdefault(name, []).append(word)
    unexplored = list(words)
    while unexplored:
        for name in known[unexplored.pop()].after:
            words[name] = [""]
            unexplored.append(name)
    tools = list(dict.fromkeys(tool for name in words for tool in known[name].tools))

    def matching(jobs: Callable[[], list[Job]], words: list[str]) -> list[Job]:
        return [job for job in jobs() if any(word in job.name for word in words)]

    chosen = [stage for stage in all_stages(tools, builds_tests="nextest" in tools) if stage.name in words]
    for place, stage in enumerate(chosen):
        if "" not in words[stage.name]:
            # A part of a stage proves nothing about the whole.
            chosen[place] = replace(stage, jobs=functools.partial(matching, stage.jobs, words[stage.name]), inputs=None)
    return chosen, tools


def run(wanted: Sequence[str], skips: bool) -> bool:
    stages, tools = choose(wanted)
    if sys.stdin.isatty():
        # The installer asks first, which it cannot do from a job.
        if subprocess.run(["sh", "-ec", install_command(tools)], cwd=ROOT, env=environment()).returncode:
            return False
        stages = [replace(stage, jobs=lambda: [Job("", ["true"], cores=0)]) if stage.name == "tools" else stage for stage in stages]
    digests: dict[str, str] = {}

    def may_skip(stage: Stage) -> bool:
        if stage.inputs:
            digests[stage.name] = passes.digest(stage.inputs)
        return skips and stage.name in digests and digests[stage.name] == passes.read().get(stage.name)

    LOGS.mkdir(parents=True, exist_ok=True)
    ended = Graph(stages, LOGS, report.show, may_skip).run()
    keep_results(ended, digests, wanted)
    print(report.summary(ended))
    if has_failed := any(progress.has_failed for progress in ended):
        print("To run these again: tests/run --failed")
    return not has_failed


def keep_results(ended: Sequence[Progress], digests: dict[str, str], wanted: Sequence[str]) -> None:
    failed, passed, measured = [], passes.read(PASSED_HERE), costs.read(LAST_COSTS)
    for progress in ended:
        name = progress.stage.name
        failed += [failure.job.id for failure in progress.failures]
        if progress.obstacle:
            failed += [text for text in wanted if text.partition("/")[0] == name]
        if progress.has_failed:
            passed.pop(name, None)
        elif name in digests and not progress.is_skipped:
            passed[name] = digests[name]
        for outcome in progress.outcomes:
            if outcome.has_passed and outcome.job.cores:
                measured[outcome.job.id] = costs.Cost(outcome.cpu_s, outcome.seconds)
    FAILED.write_text("".join(f"{name}\n" for name in failed))
    passes.write(passed, PASSED_HERE)
    costs.write(measured.items(), LAST_COSTS)


def renew() -> None:
    committed, passed = passes.read(), passes.read(PASSED_HERE)
    for stage in all_stages([], builds_tests=False):
        if stage.inputs:
            digest = passes.digest(stage.inputs)
            if digest == passed.get(stage.name):
                committed[stage.name] = digest
            print(f"{stage.name}: {'will be skipped' if committed.get(stage.name) == digest else 'has not passed with these inputs'}")
    passes.write(committed)


def record(prune: bool) -> None:
    last = costs.read(LAST_COSTS)
    if not last:
        sys.exit("No run has been measured here.")
    costs.write((last if prune else costs.read() | last).items())


def main() -> None:
    names = [stage.name for stage in all_stages([], builds_tests=False)]
    parser = argparse.ArgumentParser(
        "tests/run", description=__doc__, epilog="stages: " + " ".join(names), formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("wanted", nargs="*", metavar="STAGE[/WORD]")
    parser.add_argument("--soak", action="store_true", help="add the stages of `make soak`, as CI does")
    parser.add_argument("--all", action="store_true", help="skip no stage, as for a release")
    parser.add_argument("--failed", action="store_true", help="run what failed in the last run")
    parser.add_argument("--renew", action="store_true", help="only write the hashes of the stages that have passed here into tests/passes.txt")
    parser.add_argument("--record", action="store_true", help="only write the costs that were measured here into tests/costs.txt")
    parser.add_argument("--prune", action="store_true", help="with --record, forget the costs of all other jobs")
    args = parser.parse_args()
    if args.renew:
        return renew()
    if args.record:
        return record(args.prune)
    wanted = args.wanted
    if args.failed:
        wanted += FAILED.read_text().splitlines() if FAILED.exists() else []
        if not wanted:
            sys.exit("Nothing failed in the last run.")
    # The stage `corpus` has all that `audit` has.
    left_out = PREPARATIONS + (["audit"] if args.soak else SOAK)
    default = [name for name in names if name not in left_out]
    if not wanted:
        shutil.rmtree(LOGS, ignore_errors=True)
    sys.exit(0 if run(wanted or default, skips=not wanted and not args.all) else 1)
