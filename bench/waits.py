#!/usr/bin/env python3
"""Times the wait for a verified result, from the close and from the cutoff, and prints a line of CSV for each round.

    bench/waits.py meeting --runs 20
    bench/waits.py large constituencies --old ../0.3.0/target/release
    bench/waits.py large -n 2000 --pace 0.1          # a quick trial

With --old, that build plays the same files in turn with this one, unless it would ignore a field that the case is about.
Release 0.3.0 has no closing period, so its close is its cutoff. The exit code is 1 if this build fails a round.
"""

import csv
import json
import random
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from rounds import closing_s, comparing, short

SERVERS = 9
COLUMNS = (
    "case,build,seed,exit,inputs,lost,extended_s,close_to_seal_s,close_to_result_s,close_to_verified_s,"
    "cutoff_to_seal_s,cutoff_to_result_s,cutoff_to_verified_s,mixing_cpu_s,window_cpu_s,auditor_cpu_s,"
    "receipt_p99_ms,last_receipt_p99_ms,peak_rss_mib"
)
# Release 0.3.0 keeps no ballot that is cast later, and both builds must mix the same ballots.
LAST_MS = 500
SURGE_S = 15


@dataclass
class Case:
    name: str
    ballots: int
    shape: str
    # Before the closing surge, the ballots come for so long, and then none for so long. A meeting has neither.
    busy_s: float = 0
    idle_s: float = 0

    def flags(self, ballots: int, pace: float) -> str:
        if not self.busy_s:
            return f"-n {ballots} {self.shape}"
        busy_s, idle_s, surge_s = (pace * seconds for seconds in (self.busy_s, self.idle_s, SURGE_S))
        window = f"--window-s {busy_s + idle_s + surge_s} --idle-s {idle_s} --surge-s {surge_s} --last-ms {LAST_MS}"
        return f"-n {ballots} {window} --auto-extend-s 1800 {self.shape}"

    @property
    def suits_old_builds(self) -> bool:
        """In a hall their browsers have more addresses, which only makes the case easier for them."""
        return "--server-cores" not in self.shape and "--node-round-trip-ms" not in self.shape


def cores(*counts: int) -> str:
    return "--server-cores " + ",".join(map(str, counts))


HALL = "--meeting --round-trip-ms 120"
FAR = f"--node-round-trip-ms 40 {cores(*[2] * SERVERS)}"
COMMENTS = "--apart --full-comments"
EXPERIMENTS = {
    "meeting": [
        Case("meeting-cut", 15_000, f"{HALL} --faults cut-busiest"),
        Case("meeting-three-cut", 15_000, f"{HALL} --faults cut-many"),
    ],
    "far-meeting": [
        Case("far-meeting-cut", 15_000, f"{HALL} {FAR} --faults cut-busiest"),
        Case("far-meeting-three-cut", 15_000, f"{HALL} {FAR} --faults cut-many"),
    ],
    "large": [Case("large", 500_000, COMMENTS, 60, 60)],
    "constituencies": [
        Case("undivided", 200_000, COMMENTS, 30, 30),
        Case("400-constituencies", 200_000, f"{COMMENTS} --constituencies 400 --by-constituency", 30, 30),
    ],
    "uneven": [
        Case("even", 100_000, f"{COMMENTS} {cores(*[2] * SERVERS)}", 60, 30),
        Case("uneven", 100_000, f"{COMMENTS} {cores(4, 4, 2, 2, 2, 1, 1, 1, 1)}", 60, 30),
    ],
    "long-comments": [Case("long-comments", 20_000, f"{COMMENTS} --comment-bytes 1000", 30, 30)],
}


def lines(path: Path) -> list[dict[str, Any]]:
    with path.open() as file:
        return [json.loads(line) for line in file]


def last_receipt_p99_ms(out: Path, from_ms: float, close_ms: float) -> float | None:
    """Of the ballots that were sent between these times."""
    history = (it for it in lines(out / "history.jsonl") if it["outcome"] == "receipt")
    waits = sorted(it["done_ms"] - it["sent_ms"] for it in history if from_ms <= it["sent_ms"] <= close_ms)
    return float(waits[-(len(waits) // 100) - 1]) if waits else None


def figures(workload: Path, out: Path, surge_s: float) -> list[Any]:
    """The columns from `inputs` on."""
    summary = json.loads((out / "summary.json").read_text())
    close_ms = 1000 * json.loads((workload / "round.json").read_text())["window_s"]
    to_cutoff_s = (summary["cutoff_ms"] - close_ms) / 1000
    from_close = [summary[f"close_to_{name}_s"] for name in ("seal", "result", "verified")]
    return [
        *(summary["inputs"], summary["requests"]["left_out"], round(to_cutoff_s - closing_s(out), 3)),
        *from_close,
        *(None if seconds is None else seconds - to_cutoff_s for seconds in from_close),
        # Release 0.3.0 mixes nothing before the cutoff.
        summary["server_cpu_s"] + summary.get("early_cpu_s", 0),
        *(summary["window_cpu_s"], summary["auditor_cpu_s"], (summary["receipt_ms"] or {}).get("p99")),
        *(last_receipt_p99_ms(out, close_ms - 1000 * surge_s, close_ms), summary["peak_rss_mib"]),
    ]


def main() -> int:
    parser = comparing(__doc__, EXPERIMENTS)
    parser.add_argument("--pace", type=float, default=1.0, help="multiplies the times of a window that has idle time")
    args = parser.parse_args()
    table, has_failed = csv.writer(sys.stdout, lineterminator="\n"), False
    table.writerow(COLUMNS.split(","))
    for case in [case for name in args.experiments for case in EXPERIMENTS[name]] * args.runs:
        seed = random.randrange(10_000)
        builds = ({"old": args.old} if args.old and case.suits_old_builds else {}) | {"new": args.new}
        with tempfile.TemporaryDirectory(prefix="parmix-bench-") as scratch:
            workload = Path(scratch, "vote")
            args.new.write_workload(workload, f"{case.flags(args.n or case.ballots, args.pace)} --seed {seed} --give-up-s 900")
            for name, build in builds.items():
                with tempfile.TemporaryDirectory(dir=scratch) as folder:
                    out = Path(folder, "out")
                    done = build.rehearse(workload, out, "--no-mirror --no-receipts")
                    if done.returncode:
                        has_failed |= name == "new"
                        print(case.name, name, "failed:", (done.stdout + done.stderr)[-500:], file=sys.stderr)
                    surge_s = SURGE_S * args.pace if case.busy_s else 1
                    found = figures(workload, out, surge_s) if (out / "summary.json").exists() else []
                table.writerow(map(short, [case.name, name, seed, done.returncode, *found]))
                sys.stdout.flush()
    return int(has_failed)


if __name__ == "__main__":
    sys.exit(main())
