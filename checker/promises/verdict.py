"""Judges a recorded rehearsal against each promise. Exits with 3 if one is broken."""

import argparse
import gc
import sys
from collections import Counter
from pathlib import Path

# Importing these registers their checks.
from . import answers, cutoff, embargo, faults, intake, mixing, opening, outcomes, outputs, regions  # noqa: F401
from . import remixes, secrecy, serving, status  # noqa: F401
from .board import Invalid
from .checks import CHECKS, PROMISES, TIMED
from .rehearsal import Rehearsal

BROKEN = 3


def breaches(run, timed, among=CHECKS):
    """For each check that fails: its promise, its name and what it found."""
    checks = [(promise, check) for promise, check in among if timed or check not in TIMED]
    return [(promise, check.__name__, found) for promise, check in checks if (found := list(check(run)))]


def facts(run):
    summary, ends = run.summary, Counter(line["outcome"] for line in run.history)
    yield (
        f"{summary['outcome']}: {len(run.inputs)} inputs; {ends['receipt']} receipts, {ends['refused']} refused, "
        f"{ends['unknown']} unknown; {len(run.outages.spells)} faults; blamed {summary['blamed']}"
    )
    times = {name: summary.get(f"close_to_{name}_s") for name in ("seal", "answers", "result", "verified")}
    yield "from the manifest's close: " + ", ".join(f"{name} {s:.1f} s" for name, s in times.items() if s is not None)
    if receipts := summary.get("receipt_ms"):
        yield f"receipts: p99 {receipts['p99']:.0f} ms, slowest {receipts['max']:.0f} ms"
    for module in (regions, outcomes, embargo, answers):
        yield from module.facts(run)
    if again := mixing.begun_again(run):
        yield f"{len(again)} shuffles were cut short by a crash, and begun again by the same server"
    for remix in run.record.result.get("remixes", []) if run.record else []:
        yield f"servers {remix['servers']} had the {remix['track']} mixed again, for a blob of {remix['task']}"
    if run.cutoff_ms != run.first_cutoff_ms:
        yield f"the cutoff was extended by {run.cutoff_ms - run.first_cutoff_ms:.0f} ms"
    if late := [ms for digest in run.ballots if (ms := run.first_sent_ms[digest] - run.cutoff_ms) > 0]:
        yield f"{len(late)} ballots sent after the cutoff were counted, the latest {max(late):.0f} ms after it"
    if loads := [line["load"] for line in run.statuses]:
        yield f"the host's load average was {min(loads):.0f} to {max(loads):.0f}"
    if early := [run.cutoff_ms - line["sent_ms"] for line in intake.missed(run)]:
        yield f"{len(early)} good ballots missed the cutoff, the earliest sent {max(early):.0f} ms before it"
    if run.lies:
        yield "lies told: " + "; ".join(f"{server} {' '.join(mixing.told(run, server))}" for server in run.lies)
        if run.record and run.record.exposures:
            yield f"exposed for two offers: {sorted({offer.author for offer in run.record.exposures})}"
        if late := set(mixing.offered_twice(run)) - set(mixing.offered_twice(run, but=mixing.seen_too_late(run))):
            yield f"{len(late)} second shuffles of servers {sorted({key[0] for key in late})} came after the ending"
    for path in dict.fromkeys(line["path"] for line in run.served):
        if times := [line["ms"] for line in run.served if line["path"] == path and line["answer"] is not None]:
            last_s = (max(times) - run.cutoff_ms) / 1000
            yield f"{len(times)} nodes served {path}, the last {last_s:.1f} s after the cutoff"
    if not run.served:
        yield "no node was seen to serve a result, so what the public is told was not checked"
    if not run.record:
        yield "there is no record, so certificates and the board were not checked"


def conclude(run, timed, among, facts):
    """Whether every promise held, and the lines that say so."""
    found = breaches(run, timed, among)
    report = [f"{name.replace('_', ' ')}: {len(all)} breaches, such as: {all[0][:200]}" for _, name, all in found]
    report += facts(run)
    broken, checked = {promise for promise, *_ in found}, {promise for promise, _ in among}
    report += [f"BROKEN: {key}, {title}" for key, title in PROMISES.items() if key in broken]
    report.append("held: " + " ".join(key for key in PROMISES if key in checked - broken))
    return not found, report


def together(verdicts):
    """One verdict on several rounds, given by name."""
    lines = [f"{name}: {line}" if name else line for name, (_, report) in verdicts.items() for line in report]
    return all(held for held, _ in verdicts.values()), lines


def judge(workload, out, timed=True):
    """Judges the rehearsal, and the round beside it if the workload has a folder `beside`."""
    rounds = ["", "beside"] if (workload / "beside").exists() else [""]
    # A history is millions of objects with no cycles, which the collector would only scan again and again.
    gc.disable()
    try:
        return together({n: conclude(Rehearsal(workload, out, bool(n)), timed, CHECKS, facts) for n in rounds})
    except Invalid as flaw:
        return False, [f"BROKEN: the record is not valid: {flaw}"]


def main():
    parser = argparse.ArgumentParser(prog="checker/check", description=__doc__)
    parser.add_argument("workload", type=Path, help="the workload's folder")
    parser.add_argument("out", type=Path, help="the folder that was given to `parmix-lab rehearse --out`")
    args = parser.parse_args()
    try:
        held, report = judge(args.workload, args.out)
    except FileNotFoundError as error:
        sys.exit(f"{error.filename} is missing. Give a workload, and the output of a rehearsal that ran to its end.")
    print("\n".join(report))
    sys.exit(0 if held else BROKEN)


if __name__ == "__main__":
    main()
