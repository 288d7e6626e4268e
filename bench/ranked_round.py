#!/usr/bin/env python3
"""Plays a ranked election in 13 constituencies with comments apart, and prints each node's and the auditor's peak memory.

    bench/ranked_round.py target/release

Each member ranks 1 to 15 candidates at random, so most rankings differ. It exits with 1 if anyone held more than 1,024 MiB.
At full size it needs 16 cores or more, a quarter of an hour, 20 GiB of memory, and 25 GB of disk in TMPDIR.
"""

import argparse
import json
import random
import subprocess
import sys
import tempfile
from pathlib import Path

BUDGET_MIB, CANDIDATES, CONSTITUENCIES, SERVERS = 1024, 15, 13, 9


def write_workload(folder, members, window_s):
    shares = [1 / place for place in range(1, CONSTITUENCIES + 1)]
    settings = {"members": members, "window_s": window_s, "servers": SERVERS, "tolerate": 3}
    settings |= {"comment_bytes": 20, "comments": "apart", "by_constituency": True}
    settings["questions"] = [{"options": 3, "max": 1}, {"options": CANDIDATES, "max": CANDIDATES, "ranked": True}]
    settings["constituencies"] = [{"members": int(members * share / sum(shares)), "min_inputs": 100} for share in shares]
    (folder / "round.json").write_text(json.dumps(settings))
    draw = random.Random(5)
    with (folder / "clients.jsonl").open("w") as clients:
        for turn, member in enumerate(draw.sample(range(members), members)):
            choices = [[draw.randrange(3)], draw.sample(range(CANDIDATES), draw.randint(1, CANDIDATES))]
            request = {"id": turn, "at_ms": turn * (window_s - 5) * 1000 // members, "via": turn % SERVERS, "do": "submit"}
            print(json.dumps(request | {"member": member, "choices": choices, "comment": ""}), file=clients)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", type=Path, help="the folder that holds parmix and parmix-lab")
    parser.add_argument("--members", type=int, default=2_400_000)
    parser.add_argument("--window-s", type=int, default=400, help="how long they have to vote")
    parser.add_argument("--mirror", action="store_true", help="each node also copies and verifies the record, in about 25 GB more")
    args = parser.parse_args()

    with tempfile.TemporaryDirectory(prefix="parmix-") as scratch:
        vote, out = Path(scratch), Path(scratch, "out")
        write_workload(vote, args.members, args.window_s)
        flags = ["--wait-for-mirrors" if args.mirror else "--no-mirror", "--no-receipts", "--threads", "2"]
        flags += ["--memory-mib", str(BUDGET_MIB)]
        subprocess.run([args.binaries / "parmix-lab", "rehearse", vote, "--out", out, *flags], check=True)
        summary = json.loads((out / "summary.json").read_text())

    peaks = {f"node {number}": node["peak_rss_mib"] for number, node in enumerate(summary["nodes"])}
    peaks["auditor"] = summary["auditor_rss_mib"]
    print(f"{summary['inputs']} ballots of {args.members} members were counted. Peak memory:")
    for name, mib in peaks.items():
        print(f"{name:>8} {mib:6.0f} MiB")
    if min(peaks.values()) == 0:
        sys.exit("A figure of 0 means that it was not measured.")
    sys.exit(max(peaks.values()) > BUDGET_MIB)


if __name__ == "__main__":
    main()
