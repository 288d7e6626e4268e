#!/usr/bin/env python3
"""Plays one election at several sizes, and prints what each costs, so that whatever grows faster than the job shows.

    bench/growth.py target/release 120000 1200000
    bench/growth.py target/release 120000:9 120000:54 120000:99

A size is a number of ballots, and perhaps of batches. Many batches of few ballots have as many files, statements and
syncs as a far larger round. The ballot has a list and a ranked question, and 23% of the roll vote.
It needs a C compiler, and for each million ballots 14 GB in TMPDIR.
"""

import argparse
import csv
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

ROLL_PER_BALLOT = 52 / 12
# Adds a byte to the file $SYNCS for each sync. strace would cost more than a node does.
COUNT_SYNCS = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int tally;
__attribute__((constructor)) static void begin(void) { tally = open(getenv("SYNCS"), O_WRONLY | O_APPEND | O_CREAT, 0600); }
int fsync(int file) { write(tally, ".", 1); return syscall(SYS_fsync, file); }
int fdatasync(int file) { write(tally, ".", 1); return syscall(SYS_fdatasync, file); }
"""


def write_workload(lab: Path, folder: Path, size: str, args: argparse.Namespace) -> None:
    ballots, _, batches = size.partition(":")
    window_s = max(10, int(ballots) // args.rate)
    flags = ["-n", ballots, "--members", str(int(int(ballots) * ROLL_PER_BALLOT)), "--window-s", str(window_s)]
    flags += ["--servers", str(args.servers), "--tolerate", str(args.servers // 3)]
    flags += ["--ranked", "--comment-bytes", "0", "--known", "0", "--tidy", "--steady", "--auto-extend-s", "600"]
    flags += ["--batches", batches, "--early-seal-s", "0"] if batches else []
    subprocess.run([lab, "workload", folder, *flags], check=True, stdout=subprocess.DEVNULL)


def measure(scratch: Path, size: str, args: argparse.Namespace) -> dict[str, object]:
    lab, vote, out, calls = args.binaries / "parmix-lab", scratch / "vote", scratch / "out", scratch / "calls"
    write_workload(lab, vote, size, args)
    library = scratch / "count_syncs.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=COUNT_SYNCS, text=True, check=True)
    counting = os.environ | {"LD_PRELOAD": str(library), "SYNCS": str(calls)}
    flags = ["--wait-for-mirrors", "--keep-nodes", "--no-receipts", "--threads", "2", "--memory-mib", "1536"]
    subprocess.run([lab, "rehearse", vote, "--out", out, *flags], check=True, stdout=sys.stderr, env=counting)
    summary = json.loads((out / "summary.json").read_text())
    nodes, inputs = summary["nodes"], summary["inputs"]
    files = [path for path in (out / "nodes/0").rglob("*") if path.is_file()]
    row: dict[str, object] = {"size": size, "inputs": inputs, "cutoff_to_verified_s": summary["cutoff_to_verified_s"]}
    for name, field in [("window", "window_cpu_s"), ("mix", "cpu_s"), ("mirror", "after_result_cpu_s")]:
        row[f"{name}_cpu_s"] = round(sum(node[field] for node in nodes), 1)
    row["auditor_cpu_s"], row["auditor_mib"] = summary["auditor_cpu_s"], summary["auditor_rss_mib"]
    row["node_mib"] = max(node["peak_rss_mib"] for node in nodes)
    row["node_disk_bytes_a_ballot"] = sum(path.stat().st_size for path in files) // inputs
    row["node_files"] = len(files)
    row["node_syncs"] = calls.stat().st_size // len(nodes)
    return row


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("binaries", type=Path, help="the folder that holds parmix and parmix-lab")
    parser.add_argument("sizes", nargs="+", metavar="BALLOTS[:BATCHES]")
    parser.add_argument("--rate", type=int, default=10_000, help="ballots a second")
    parser.add_argument("--servers", type=int, default=9)
    args = parser.parse_args()
    table = csv.writer(sys.stdout, lineterminator="\n")
    for number, size in enumerate(args.sizes):
        with tempfile.TemporaryDirectory(prefix="parmix-") as scratch:
            row = measure(Path(scratch), size, args)
        if number == 0:
            table.writerow(row.keys())
        table.writerow(row.values())
        sys.stdout.flush()


if __name__ == "__main__":
    main()
