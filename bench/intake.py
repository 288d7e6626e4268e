#!/usr/bin/env python3
"""Plays rounds whose members are browsers, on this host, and prints a line of CSV for each.

    bench/intake.py peak mean idle faults floods --runs 3
    bench/intake.py one-core:1500 one-core:2000        # the capacity is the best rate with p99 under 1 s
    bench/intake.py overload:150x2@15                  # 15% of that core, given a capacity of 1,000

Rows:
  peak[:RATE]        4,000 members a second for two minutes, up to the cutoff
  mean[:SECONDS]     111 a second, for the CPU that a ballot costs
  idle               the blocks of a board with nothing to do, in the window and after the result
  fault:NAME         500 a second, while the three busiest servers fail or lie; `faults` is all of them
  fault:NAME@RATE    that rate, with members 120 ms away and nodes 40 ms apart; the fault strikes amid them
  flood:KIND         500 a second, under a flood through the last minute; `floods` is all five
  flood:KIND@COUNT   the same from that many of the members' own addresses, the 20 that they share first
  one-core:RATE      that rate, with every node's port held to one core
  later:RATE         the same for a page that was built for an earlier vote (0.6.0 cannot play this)
  series:RATE        the same in the second vote of a meeting
  overload:RATExK    the same as one-core, with K times that rate for the last minute before the close

In the last four, nodes are 40 ms apart, pages send presences, and the servers may wait for a backlog. With @PERCENT
the ports get only so much of their core, which needs the right to real-time scheduling. An overload's figures are
shares of RATE, from the start of that minute until less than a second's work is waiting. Its count of accepted
connections is the kernel's, so give each run a network of its own (`unshare -n`).
"""

import argparse
import json
import multiprocessing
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
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from rounds import Build, lying, short, timed

COLUMNS = (
    "row,seed,exit,cast,counted,p50_ms,p99_ms,max_ms,lost,earliest_lost_ms,connections,cpu_ms,rss_mib,"
    "lag_p99_ms,generator_cpu_ms,more"
)
FLOODS = ("handshakes", "idle", "forgeries", "reads", "all")
APART = "--node-round-trip-ms 40"
# A throttled core is taken from the ports once in this time. It is short beside a round trip.
THROTTLE_PERIOD_S = 0.01
VOTES = {"one-core": "", "later": "--later-vote", "series": "--repeat 2"}
# Each takes the three busiest servers. All last for good.
FAULTS = {
    "killed": lambda three, ms: timed("kill", "open", ms, three),
    "paused": lambda three, ms: timed("pause", "open", ms, three),
    "cut": lambda three, ms: timed("cut", "open", ms, three),
    "slow": lambda three, ms: timed("slow", "open", ms, three),
    "censors": lambda three, _: lying("censor", servers=three),
    "liars": lambda three, _: lying("false-refuse", "equivocate", "slow-leader", servers=three),
    "last-moment": lambda three, _: lying("last-moment", servers=three),
}


@dataclass
class Row:
    """A round to play. Each stretch is its length in seconds, and the members who cast in each second of it."""

    stretches: list
    think_s: int = 30
    flags: str = ""
    fault: str = ""
    fault_s: int = 5
    members_addresses: int = 0
    core_percent: float = 0  # of the one core that the ports are held to, if they are
    give_up_s: int = 600
    watches_blocks: bool = False
    burst: tuple = ()
    capacity: int = 0
    window_s: int = field(init=False)

    def __post_init__(self):
        self.window_s = sum(seconds for seconds, _ in self.stretches)


def row(name, args):
    kind, _, detail = name.partition(":")
    if kind == "peak":
        return Row([(120, int(detail or 4000))])
    if kind == "mean":
        # Nobody casts until the first members have thought, so that every look-up falls in the window.
        return Row([(30, 0), (int(detail or 120), 111)])
    if kind == "idle":
        return Row([(1, 20), (150, 0)], think_s=0, watches_blocks=True)
    detail, _, number = detail.partition("@")
    if kind == "fault" and detail in FAULTS:
        if not number:
            return Row([(45, 500)], fault=detail)
        flags = f"{APART} --round-trip-ms 120 --auto-extend-s 600"
        return Row([(10, 0), (30, int(number))], think_s=10, flags=flags, fault=detail, fault_s=20)
    if kind == "flood" and detail in FLOODS:
        return Row([(65, 500)], flags=f"--faults flood-{detail}", members_addresses=int(number or 0))
    # In the rest, members think for less, so that a short run has look-ups and ballots at the same time.
    held = {"think_s": 10, "core_percent": float(number or 100)}
    if kind in VOTES:
        return Row([(10, 0), (25, int(detail))], flags=f"{APART} --auto-extend-s 300 {VOTES[kind]}", **held)
    if kind == "overload":
        capacity, times = map(int, detail.split("x"))
        # The backlog may drain at a fifth of the capacity, and still lose nothing.
        burst_s = args.burst_s
        allowance_s = args.allowance_s or 5 * burst_s * times + 120
        stretches = [(10, 0), (10, capacity * 4 // 5), (burst_s, capacity * times)]
        flags, burst = f"{APART} --auto-extend-s {allowance_s}", (20, 20 + burst_s)
        return Row(stretches, flags=flags, give_up_s=allowance_s + 600, burst=burst, capacity=capacity, **held)
    sys.exit(f"{name} is no row; see --help")


def write_workload(build, it, folder, seed):
    """Has the lab make the members and their ballots at an even rate, and moves them to the row's stretches."""
    count = sum(seconds * rate for seconds, rate in it.stretches)
    shape = f"-n {count} --window-s {it.window_s} --last-ms 0 --steady --browsers --think-s {it.think_s}"
    shape += f" --full-comments --apart --closing-s 10 --give-up-s {it.give_up_s} --seed {seed} {it.flags}"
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
        faults = FAULTS[it.fault](busiest, 1000 * it.fault_s)
        (folder / "faults.jsonl").write_text("".join(json.dumps(line) + "\n" for line in faults))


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
            from_s = self.it.stretches[0][0] if self.it.stretches[0][1] == 0 and self.it.core_percent else 0
            before, after = (self.at(seconds, self.thread_cpu) for seconds in (from_s, window_s - 0.1))
            busiest = (after - before).most_common(5)
            self.notes += [f"{name}_cores={seconds / (window_s - from_s):.3f}" for name, seconds in busiest if seconds > window_s / 50]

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


def take_core(core, percent, parent):
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    while os.getppid() == parent:
        until = time.monotonic() + THROTTLE_PERIOD_S * (1 - percent / 100)
        while time.monotonic() < until:
            pass
        time.sleep(THROTTLE_PERIOD_S * percent / 100)


@contextmanager
def throttled(core, percent):
    """Leaves others only `percent` of the core. Ordinary busy loops would leave a share that depends on the load."""
    if percent in (0, 100):
        yield
        return
    taker = multiprocessing.get_context("fork").Process(target=take_core, args=(core, percent, os.getpid()), daemon=True)
    taker.start()
    taker.join(0.5)
    if not taker.is_alive():
        sys.exit("cannot throttle the ports' core")
    try:
        yield
    finally:
        taker.kill()


def accepted_connections():
    names, counts = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    return int(counts[names.index("PassiveOpens")])


def under_overload(it, vote, out):
    """What share of the capacity was counted. A member waits from when they were due to cast, with a ballot shown or not."""
    due = {line["id"]: line["at_ms"] / 1000 for line in map(json.loads, (vote / "clients.jsonl").open())}
    history = [line for line in map(json.loads, (out / "history.jsonl").open()) if line["outcome"] == "receipt"]
    cast, counted = sorted(due.values()), sorted(line["done_ms"] / 1000 for line in history)
    share = lambda a, b: (bisect_left(counted, b) - bisect_left(counted, a)) / max(b - a, 1) / it.capacity
    waiting = lambda at: bisect_left(cast, at) - bisect_left(counted, at)
    (began, ended), last = it.burst, int(max(counted, default=0)) + 1
    gone = next((at for at in range(ended, last + 1) if waiting(at) < it.capacity), None)
    until = gone or max(last, ended)
    fives = [share(at, at + 5) for at in range(began, until - 4, 5)]
    return [
        f"worst_5_s={min(share(at, at + 5) for at in range(began, until - 4)):.2f}",
        f"fives_at_nine_tenths={sum(it >= 0.9 for it in fives)}/{len(fives)}",
        f"in_burst={share(began, ended):.2f}",
        f"until_gone={share(ended, until):.2f}",
        f"gone_after_s={gone - ended if gone else 'never'}",
        f"longest_wait_s={max((line['done_ms'] / 1000 - due[line['id']] for line in history), default=0):.0f}",
        f"without_receipt={len(cast) - len(counted)}",
        "each_5_s=" + "/".join(f"{100 * it:.0f}" for it in fives),
    ]


def play(name, seed, args, scratch):
    it, vote, out = row(name, args), scratch / "vote", scratch / "out"
    write_workload(args.build, it, vote, seed)
    core, accepted = max(os.sched_getaffinity(0)), accepted_connections()
    flags = "--no-mirror --no-receipts" + (f" --threads {args.threads}" if args.threads else "")
    flags += f" --port-core {core}" if it.core_percent else ""
    onlooker = Onlooker(it, out)
    with throttled(core, it.core_percent):
        onlooker.start()
        done = args.build.rehearse(vote, out, flags)
    accepted = accepted_connections() - accepted
    if args.logs and out.exists():
        shutil.copytree(out, args.logs / f"{name}-{seed}", ignore=shutil.ignore_patterns("record", "*put*.jsonl"))
    if not (out / "summary.json").exists():
        return [name, seed, done.returncode, *[None] * 12, " ".join(done.stderr.split())[-300:]]
    summary = json.loads((out / "summary.json").read_text())
    requests, generator, counted = summary["requests"], summary["generator"], max(summary["inputs"], 1)
    cast = requests["receipt"] + requests["refused"] + requests["unknown"]
    waits = [(summary["receipt_ms"] or {}).get(name) for name in ("p50", "p99", "max")]
    notes = onlooker.notes + ([f"accepted={accepted / cast:.2f}", *under_overload(it, vote, out)] if it.burst else [])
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
    add("--burst-s", type=int, default=60, help="how long an overload lasts")
    add("--allowance-s", type=int, help="cut an overload's run short; who still waits then is counted as lost")
    add("--threads", type=int, help="for each node's cryptography")
    add("--scratch", type=Path, help="where to put the nodes' data and the record")
    add("--logs", type=Path, help="where to keep each run's summary, history and logs")
    add("--no-header", action="store_true")
    args = parser.parse_args()
    groups = {"faults": [f"fault:{it}" for it in FAULTS], "floods": [f"flood:{it}" for it in FLOODS]}
    names = [name for given in args.rows for name in groups.get(given, [given])]
    for name in names:
        row(name, args)
    if not args.no_header:
        print(COLUMNS, flush=True)
    for name in names * args.runs:
        with tempfile.TemporaryDirectory(prefix="parmix-bench-", dir=args.scratch) as scratch:
            line = play(name, random.randrange(10_000), args, Path(scratch))
        print(",".join(map(short, line)), flush=True)


if __name__ == "__main__":
    main()
