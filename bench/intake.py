#!/usr/bin/env python3
"""Plays rounds whose members are browsers, on this host, and prints a line of CSV for each.

    bench/intake.py peak mean idle faults floods --runs 3
    bench/intake.py one-core:1500 one-core:2000        # the capacity is the best rate with p99 under 1 s
    bench/intake.py overload:1500x3 overload:1500x10   # given that capacity

Rows:
  peak[:RATE]        4,000 members a second for two minutes, up to the cutoff
  mean[:SECONDS]     111 a second, for the CPU that a ballot costs
  idle               the blocks of a board with nothing to do, in the window and after the result
  fault:NAME         500 a second, while the three busiest servers fail or lie; `faults` is all of them
  flood:KIND         500 a second, under a flood through the last minute; `floods` is all five
  flood:KIND@COUNT   the same from that many of the members' own addresses, the 20 that they share first
  one-core:RATE      that rate, with every node's port held to one core
  overload:RATExK    the same, with a burst at K times that rate
"""

import argparse
import json
import os
import random
import shutil
import ssl
import sys
import tempfile
import threading
import time
import urllib.request
from bisect import bisect_left
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from rounds import Build, lying, short, timed

COLUMNS = (
    "row,seed,exit,cast,counted,p50_ms,p99_ms,max_ms,lost,earliest_lost_ms,connections,cpu_ms,rss_mib,"
    "lag_p99_ms,generator_cpu_ms,more"
)
FLOODS = ("handshakes", "idle", "forgeries", "reads", "all")
# Each takes the three busiest servers. All strike five seconds into the window, and last for good.
FAULTS = {
    "killed": lambda three: timed("kill", "open", 5000, three),
    "paused": lambda three: timed("pause", "open", 5000, three),
    "cut": lambda three: timed("cut", "open", 5000, three),
    "slow": lambda three: timed("slow", "open", 5000, three),
    "censors": lambda three: lying("censor", servers=three),
    "liars": lambda three: lying("false-refuse", "equivocate", "slow-leader", servers=three),
    "last-moment": lambda three: lying("last-moment", servers=three),
}


@dataclass
class Row:
    """A round to play. Each stretch is its length in seconds, and the members who cast in each second of it."""

    stretches: list
    think_s: int = 30
    flags: str = ""
    fault: str = ""
    members_addresses: int = 0
    one_core: bool = False
    watches_blocks: bool = False
    burst: tuple = ()
    capacity: int = 0
    window_s: int = field(init=False)

    def __post_init__(self):
        self.window_s = sum(seconds for seconds, _ in self.stretches)


def row(name):
    kind, _, detail = name.partition(":")
    if kind == "peak":
        return Row([(120, int(detail or 4000))])
    if kind == "mean":
        # Nobody casts until the first members have thought, so that every look-up falls in the window.
        return Row([(30, 0), (int(detail or 120), 111)])
    if kind == "idle":
        return Row([(1, 20), (150, 0)], think_s=0, watches_blocks=True)
    if kind == "fault" and detail in FAULTS:
        return Row([(45, 500)], fault=detail)
    flood, _, addresses = detail.partition("@")
    if kind == "flood" and flood in FLOODS:
        return Row([(65, 500)], flags=f"--faults flood-{flood}", members_addresses=int(addresses or 0))
    # In these two, members think for less, so that a short run has look-ups and ballots at the same time.
    if kind == "one-core":
        return Row([(35, int(detail))], think_s=10, one_core=True)
    if kind == "overload":
        capacity, times = map(int, detail.split("x"))
        burst_s, calm = 20, capacity // 10
        drain_s = round(burst_s * (times - 0.8) / 0.7) + 20
        stretches = [(20, capacity * 4 // 5), (burst_s, capacity * times), (drain_s, calm)]
        return Row(stretches, think_s=10, one_core=True, burst=(20, 20 + burst_s), capacity=capacity)
    sys.exit(f"{name} is no row; see --help")


def write_workload(build, it, folder, seed):
    """Has the lab make the members and their ballots at an even rate, and moves them to the row's stretches."""
    count = sum(seconds * rate for seconds, rate in it.stretches)
    shape = f"-n {count} --window-s {it.window_s} --last-ms 0 --steady --browsers --think-s {it.think_s}"
    shape += f" --full-comments --apart --give-up-s 600 --seed {seed} {it.flags}"
    build.write_workload(folder, shape + (" --tidy" if len(it.stretches) > 1 else ""))
    path = folder / "clients.jsonl"
    requests = [json.loads(line) for line in path.open()]
    if len(it.stretches) > 1:
        times_ms, from_s, draw = [], 0, random.Random(seed).uniform
        for seconds, rate in it.stretches:
            times_ms += (int(1000 * draw(from_s, from_s + seconds)) for _ in range(seconds * rate))
            from_s += seconds
        for request, at_ms in zip(requests, sorted(times_ms), strict=True):
            request["at_ms"] = at_ms
        if it.watches_blocks:
            # The nodes run until the last request is answered.
            requests.append({"id": count, "at_ms": (it.window_s + 90) * 1000, "via": 0, "do": "resend", "of": 0})
        path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    if it.members_addresses:
        flood = json.loads((folder / "faults.jsonl").read_text())
        (folder / "faults.jsonl").write_text(json.dumps(flood | {"among_members": True, "addresses": it.members_addresses}) + "\n")
    if it.fault:
        busiest = [server for server, _ in Counter(request["via"] for request in requests).most_common(3)]
        (folder / "faults.jsonl").write_text("".join(json.dumps(line) + "\n" for line in FAULTS[it.fault](busiest)))


class Onlooker(threading.Thread):
    """Notes the height of the board, and the CPU of the nodes' threads, at moments counted from the opening."""

    def __init__(self, it, out):
        super().__init__(daemon=True)
        self.it, self.out, self.notes = it, out, []

    def run(self):
        # The history appears once the round is past the point where the lab may start it again.
        while not (self.out / "history.jsonl").exists():
            time.sleep(0.2)
        self.manifest = json.loads((self.out / "manifest.json").read_text())
        window_s = self.it.window_s
        if self.it.watches_blocks:
            a, b, c, d = (self.at(seconds, self.height) for seconds in (10, 130, window_s + 25, window_s + 85))
            self.notes += [f"idle_blocks_a_minute={(b - a) / 2}", f"blocks_a_minute_after_the_end={d - c}"]
        else:
            before, after = (self.at(seconds, self.thread_cpu) for seconds in (0, window_s - 0.1))
            busiest = (after - before).most_common(5)
            self.notes += [f"{name}_cores={seconds / window_s:.2f}" for name, seconds in busiest if seconds > window_s / 50]

    def at(self, seconds, look):
        time.sleep(max(0, self.manifest["times"]["open_ms"] / 1000 + seconds - time.time()))
        return look()

    def height(self):
        trust = ssl.create_default_context(cafile=self.out / "authority.pem")
        trust.verify_flags &= ~ssl.VERIFY_X509_STRICT
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=trust))
        return json.load(opener.open(self.manifest["servers"][0]["url"] + "/v1/status"))["height"]

    def thread_cpu(self):
        """Seconds, by the name of the thread, over all nodes."""
        used = Counter()
        for process in Path("/proc").glob("[0-9]*"):
            try:
                if str(self.out / "nodes") in (process / "cmdline").read_text():
                    for stat in process.glob("task/*/stat"):
                        name, _, fields = stat.read_text().partition("(")[2].rpartition(")")
                        ticks = sum(map(int, fields.split()[11:13]))
                        used[name.replace(" ", "-")] += ticks / os.sysconf("SC_CLK_TCK")
            except OSError:
                pass  # The process has ended.
        return used


def under_overload(it, out):
    """The ballots counted a second in the burst, and from then until less than a second's work is waiting."""
    history = [json.loads(line) for line in (out / "history.jsonl").open()]
    cast = sorted(line["sent_ms"] / 1000 for line in history)
    counted = sorted(line["done_ms"] / 1000 for line in history if line["outcome"] == "receipt")
    rate = lambda a, b: (bisect_left(counted, b) - bisect_left(counted, a)) / max(b - a, 1)
    waiting = lambda at: bisect_left(cast, at) - bisect_left(counted, at)
    began, ended = it.burst
    gone = next((at for at in range(ended, it.window_s) if waiting(at) < it.capacity), it.window_s)
    tens = "/".join(f"{rate(at, at + 10):.0f}" for at in range(0, gone + 1, 10))
    worst = min((rate(at, at + 10) for at in range(ended, gone - 9)), default=rate(ended, gone))
    return [
        f"in_burst={rate(began, ended):.0f}",
        f"until_gone={rate(ended, gone):.0f}",
        f"worst_10_s={worst:.0f}",
        f"gone_after_s={gone - ended if gone < it.window_s else 'never'}",
        f"each_10_s={tens}",
    ]


def play(name, seed, args, scratch):
    it, vote, out = row(name), scratch / "vote", scratch / "out"
    write_workload(args.build, it, vote, seed)
    flags = "--no-mirror --no-receipts" + (f" --threads {args.threads}" if args.threads else "")
    flags += f" --port-core {max(os.sched_getaffinity(0))}" if it.one_core else ""
    onlooker = Onlooker(it, out)
    onlooker.start()
    done = args.build.rehearse(vote, out, flags)
    if args.logs and out.exists():
        shutil.copytree(out, args.logs / f"{name}-{seed}", ignore=shutil.ignore_patterns("record", "*put*.jsonl"))
    if not (out / "summary.json").exists():
        return [name, seed, done.returncode, *[None] * 12, " ".join(done.stderr.split())[-300:]]
    summary = json.loads((out / "summary.json").read_text())
    requests, generator, counted = summary["requests"], summary["generator"], max(summary["inputs"], 1)
    cast = requests["receipt"] + requests["refused"] + requests["unknown"]
    waits = [(summary["receipt_ms"] or {}).get(name) for name in ("p50", "p99", "max")]
    notes = onlooker.notes + (under_overload(it, out) if it.burst else [])
    notes += [f"flooded={summary['flooded']}"] if summary["flooded"] else []
    notes += [f"unknown={requests['unknown']}"] if requests["unknown"] else []
    notes += [f"BROKEN={breach['promise']}" for breach in summary["broken"]]
    notes += [f"VOID: {generator['void']}"] if generator["void"] else []
    notes += ["VOID: the host held up ballots that were lost"] if summary["requests"].get("held_up") else []
    return [
        *(name, seed, done.returncode, cast, summary["inputs"], *waits),
        *(requests["left_out_in_time"], requests["earliest_left_out_ms"], summary["connections_per_member"]),
        *(1000 * summary["window_cpu_s"] / counted, summary["peak_rss_mib"]),
        *(summary["send_lag_ms"]["p99"], 1000 * generator["cpu_s"] / cast, " ".join(notes)),
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("rows", nargs="+")
    add("--build", type=Build, default="target/release", metavar="FOLDER", help="the programs to measure")
    add("--runs", type=int, default=1)
    add("--threads", type=int, help="for each node's cryptography")
    add("--scratch", type=Path, help="where to put the nodes' data and the record")
    add("--logs", type=Path, help="where to keep each run's summary, history and logs")
    add("--no-header", action="store_true")
    args = parser.parse_args()
    groups = {"faults": [f"fault:{it}" for it in FAULTS], "floods": [f"flood:{it}" for it in FLOODS]}
    names = [name for given in args.rows for name in groups.get(given, [given])]
    for name in names:
        row(name)
    if not args.no_header:
        print(COLUMNS, flush=True)
    for name in names * args.runs:
        with tempfile.TemporaryDirectory(prefix="parmix-bench-", dir=args.scratch) as scratch:
            line = play(name, random.randrange(10_000), args, Path(scratch))
        print(",".join(map(short, line)), flush=True)


if __name__ == "__main__":
    main()
