#!/usr/bin/env python3
"""Repeats the experiments of docs/benchmarks.md on this host, and prints a line of CSV for each round.

    bench/run.py verified cutoff --old ../old/target/release

With --old, each case is also played on that build, with the same workload. Cases and builds take turns, so that a
drift of the machine falls on all of them alike.
"""

import json
import os
import random
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

from rounds import COLUMNS, FAULTS, UNKNOWN_TO_VERSION_1, anonymity, answers, comparing, figures, short, verify

# On one host, mirrors and an auditor take cores from the servers.
LEAN = "--no-mirror --no-receipts --no-auditor"
# Three threads each, so that nine servers cannot borrow each other's cores.
APART = f"{LEAN} --threads 3"


@dataclass
class Case:
    name: str
    workload: str
    rehearse: str = LEAN
    faults: str = ""
    simd: str = ""
    more: object = None


def steady(n, window_s=None, scenario=None):
    return f"-n {n} --steady --window-s {window_s or n / 8000 + 1}" + (f" --faults {scenario}" if scenario else "")


def batches(count, scenario=None):
    name = f"b{count}" + (f"-{scenario}" if scenario else "")
    return Case(name, f"{steady(36_000, scenario=scenario)} --batches {count}", APART, more=anonymity)


def small(count, n):
    return Case(f"b{count}-n{n}", f"{steady(n, 3)} --batches {count}", APART, more=anonymity)


def at_cutoff(faults, workload="-n 18000 --steady --window-s 30"):
    """Ballots come until the last millisecond, by default at 600 a second."""
    return Case(f"cutoff-{faults or 'clean'}", f"{workload} --last-ms 0", faults=faults)


FULL = steady(200_000, 22)
# The closing surge is 4.5 times the mean rate, so this peaks at 10,000 a second.
SURGE = "-n 200000 --window-s 90"
MINUTE = "--steady --window-s 60.5"
EXPERIMENTS = {
    "headline": [Case("clean", FULL)],
    "surge": [Case("surge", SURGE)],
    "verified": [
        Case("verified", SURGE, "--no-receipts"),
        Case("verified-cut", SURGE, "--no-receipts", "cut-mid-mix"),
    ],
    "tracks": [Case("together", FULL), Case("apart", f"{FULL} --apart", more=answers)],
    "mirrors": [Case("mirrors", FULL, "--wait-for-mirrors --no-auditor")],
    "simd": [Case(f"simd-{it}", FULL, simd=it) for it in ("avx2", "off")],
    "faults": [Case(it, f"{FULL} --faults {it}") for it in ("kill-one", "pause-one", "kill-many")],
    "liars": [Case(it, FULL, faults=it) for it in ("rationing", "withholding")],
    "cutoff": [
        *map(at_cutoff, ("", "killed-at-close", "paused-at-close", "paused", "cut", "skewed")),
        *map(at_cutoff, ("censors", *UNKNOWN_TO_VERSION_1)),
        at_cutoff("liars", SURGE),
        at_cutoff("one-way", "-n 40000 --window-s 30"),
    ],
    "intake": [
        Case("intake", f"-n 600000 {MINUTE}"),
        Case("intake-kill", f"-n 600000 {MINUTE} --faults kill-busiest"),
        Case("intake-25k", f"-n 1500000 {MINUTE}"),
    ],
    # Hold it to fewer cores than it needs, with `taskset`.
    "overload": [Case("overload", steady(300_000, 30.5))],
    "batches": [batches(count, scenario) for scenario in (None, "kill-many") for count in (9, 1, 18, 36)],
    "anonymity": [small(count, n) for n in (2_400, 8_100) for count in (9, 18, 36)],
    "sizes": [Case(f"n{n // 1000}k", steady(n), more=verify) for n in (20_000, 60_000, 600_000)],
    "full-size": [Case("n2400k", steady(2_400_000, 245), more=verify)],
}


def play(name, case, build, seed, workload, out):
    simd = dict.fromkeys(["PARMIX_SIMD", "PARMIX_LANES"], case.simd) if case.simd else {}
    done = build.rehearse(workload, out, case.rehearse, env=os.environ | simd)
    line = [name, seed, done.returncode]
    if done.returncode:
        print(name, "failed:", (done.stdout + done.stderr)[-500:], file=sys.stderr)
    if (out / "summary.json").exists():
        summary = json.loads((out / "summary.json").read_text())
        notes = summary["crashes"]
        if case.more and summary["outcome"] == "published":
            notes.append(case.more(build, out))
        line += [*figures(workload, out), " ".join(notes)]
    print(",".join(map(short, line)), flush=True)


def main():
    parser = comparing(__doc__, EXPERIMENTS)
    add = parser.add_argument
    add("--only", nargs="+", metavar="CASE", help="leave out the other cases")
    add("--no-header", action="store_true")
    args = parser.parse_args()
    cases = [case for name in args.experiments for case in EXPERIMENTS[name]]
    cases = [case for case in cases if not args.only or case.name in args.only]
    if not args.no_header:
        print(COLUMNS)
    for case in cases * args.runs:
        seed, shape = random.randrange(10_000), case.workload.split()
        shape[1] = str(args.n or shape[1])
        builds = {case.name: args.new}
        if args.old and not (args.old.is_version_1 and case.faults in UNKNOWN_TO_VERSION_1):
            builds = {f"old-{case.name}": args.old} | builds
        for name, build in builds.items():
            with tempfile.TemporaryDirectory(prefix="parmix-bench-") as scratch:
                workload, out = Path(scratch, "vote"), Path(scratch, "out")
                whole_shape = f"{' '.join(shape)} --full-comments --seed {seed} --give-up-s 400"
                args.new.write_workload(workload, whole_shape, FAULTS.get(case.faults, ()))
                play(name, case, build, seed, workload, out)


if __name__ == "__main__":
    main()
