#!/usr/bin/env python3
"""Times rounds with and without constituencies on this host, and prints a line of CSV for each.

    bench/constituencies.py apart:0 apart:13 apart:200 --runs 3

A case says where the comments are (apart, together or none) and how many constituencies there are. The k-th constituency is 1/k as large
as the first, each has a local question, and results are given for each. The cases take turns, and every run has a new seed.
"""

import argparse
import json
import random
import subprocess
import tempfile
from pathlib import Path

COMMENTS = {"apart": ["--apart"], "together": [], "none": ["--comment-bytes", "0"]}
FIGURES = [
    "inputs", "close_to_answers_s", "close_to_result_s", "close_to_verified_s", "server_cpu_s", "peak_rss_mib", "record_mib",
    "duplicated_shuffles",
]


def play(lab: Path, case: str, ballots: int, rate: int) -> list:
    comments, count = case.split(":")
    seed = random.randrange(10**6)
    shape = ["-n", ballots, "--window-s", max(5, ballots // rate), "--seed", seed, "--give-up-s", 240, *COMMENTS[comments]]
    if int(count) > 0:
        shape += ["--constituencies", count, "--by-constituency"]
    with tempfile.TemporaryDirectory() as folder:
        workload, out = Path(folder, "workload"), Path(folder, "out")
        subprocess.run([lab, "workload", workload, *map(str, shape)], check=True, capture_output=True)
        rehearsal = subprocess.run([lab, "rehearse", workload, "--out", out, "--no-mirror", "--no-receipts"], capture_output=True)
        if not (out / "summary.json").exists():
            raise SystemExit(rehearsal.stderr.decode())
        summary = json.loads((out / "summary.json").read_text())
    return [comments, count, seed, rehearsal.returncode, *(summary[figure] for figure in FIGURES)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="+")
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("-n", "--ballots", type=int, default=200_000)
    parser.add_argument("--rate", type=int, default=15_000, help="ballots a second, on average")
    parser.add_argument("--lab", type=Path, default=Path(__file__).parent.parent / "target/release/parmix-lab")
    args = parser.parse_args()
    print("comments", "constituencies", "seed", "exit_code", *FIGURES, sep=",")
    for case in args.cases * args.runs:
        print(*play(args.lab, case, args.ballots, args.rate), sep=",", flush=True)


if __name__ == "__main__":
    main()
