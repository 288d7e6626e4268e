#!/usr/bin/env python3
"""Plays rounds one after another across machines, and prints a line of CSV for each.

Start it once on each machine, with the same arguments. Each node's machine also gets its number:

    bench/machines.py new old --hosts a,b,c,d,e,f,g,h,i,j,k --start 1800000000 --node 4     # on e
    bench/machines.py new old --hosts a,b,c,d,e,f,g,h,i,j,k --start 1800000000              # on one more machine

That last machine plays the clients and the auditor. The scripts never talk to each other: every time and key
follows from the arguments, so the clocks must agree, and the network must be one that nobody else can reach.
--plan prints the times.

A case is words joined by `+`: `new` or `old` for the build; `b18` for eighteen batches; `m36` for 36 servers; `lean`
for no mirrors; `alone` for no auditor; `apart` for comments apart; `mute` for no comments; `browsers` for
members with browsers, whose round trip is the network's own plus --round-trip-ms; and a set of faults from bench/rounds.py. A node's machine applies its own faults, except `cut`, which
is yours to apply. Here `step:K` is when a node has seen K shuffles accepted for each batch.

With fewer hosts than nodes, the nodes are dealt round them.
"""

import argparse
import json
import math
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from contextlib import ExitStack
from dataclasses import dataclass, field
from pathlib import Path
from statistics import mean

from rounds import COLUMNS, FAULTS, Build, anonymity, answers, figures, short

NODES = 11
# The generator's closing surge peaks at this many times the mean rate.
SURGE = 4.5
CLOSING_S = 10
# The first browsers open their links this long before the opening.
THINK_S = 30


@dataclass
class Round:
    """One playing of a case. Times are in seconds since 1970."""

    name: str
    build: Build
    seed: int
    open_s: int
    cutoff_s: int
    end_s: int
    servers: int = 9
    batches: int = 0
    lean: bool = False
    alone: bool = False
    apart: bool = False
    mute: bool = False
    browsers: bool = False
    faults: list = field(default_factory=list)


def plan(args):
    lead_s = args.lead_s or 20 + args.n // 10_000
    if any("browsers" in case.split("+") for case in args.cases):
        lead_s += THINK_S + 1
    window_s = math.ceil(args.n / args.rate * (SURGE if args.surge else 1)) + CLOSING_S
    after_s = args.after_s or 45 + args.n // 6000
    for number, name in enumerate(args.cases * args.runs):
        open_s = args.start + number * (lead_s + window_s + after_s) + lead_s
        it = Round(name, args.new, open_s % 10_000, open_s, open_s + window_s, open_s + window_s + after_s)
        for word in name.split("+"):
            if word in ("new", "old") and getattr(args, word):
                it.build = getattr(args, word)
            elif word in FAULTS:
                it.faults += FAULTS[word]
            elif word in ("lean", "alone", "apart", "mute", "browsers"):
                setattr(it, word, True)
            elif word[:1] in "bm" and word[1:].isdigit():
                setattr(it, {"b": "batches", "m": "servers"}[word[0]], int(word[1:]))
            else:
                sys.exit(f"{name}: `{word}` is not bN, mN, lean, alone, apart, mute, browsers, a build that was given, or one of {', '.join(FAULTS)}")
        yield it


def prepare(it, args, scratch, submissions, nodes):
    shape = f"-n {submissions} --members {args.n + args.n // 24} --window-s {it.cutoff_s - it.open_s - CLOSING_S} --closing-s {CLOSING_S} --last-ms 0"
    shape += " --comment-bytes 0" if it.mute else " --full-comments"
    shape += f" --servers {it.servers} --seed {it.seed}"
    shape += f" --batches {it.batches}" if it.batches else ""
    shape += f" --give-up-s {(it.end_s - it.cutoff_s) * 0.8}" + ("" if args.surge else " --steady")
    shape += "" if args.early_seal_s is None else f" --early-seal-s {args.early_seal_s}"
    shape += " --apart" if it.apart else ""
    shape += f" --browsers --think-s {THINK_S} --round-trip-ms {args.round_trip_ms}" if it.browsers else ""
    args.new.write_workload(scratch / "vote", shape, it.faults)
    flags = f"--prepare --hosts {args.hosts} --first-port {args.first_port} --seed {it.seed} --open-at {it.open_s}"
    flags += (" --no-mirror" if it.lean else "") + (f" --threads {args.threads}" if args.threads else "")
    done = it.build.rehearse(scratch / "vote", scratch / "out", f"{flags} --only {','.join(map(str, nodes))}")
    if done.returncode:
        sys.exit(done.stderr)


def play_clients(it, args, scratch):
    print(f"{it.name}: cutoff at {it.cutoff_s}", file=sys.stderr, flush=True)
    prepare(it, args, scratch, args.n, nodes=[])
    out = scratch / "out"
    done = it.build.rehearse(scratch / "vote", out, "--attach --no-receipts" + (" --no-auditor" if it.alone else ""))
    print(done.stdout + done.stderr[-1000:], file=sys.stderr, flush=True)
    line = [it.name, it.seed, done.returncode]
    for file in ("summary.json", "logs/auditor.log"):
        if (out / file).exists():
            shutil.copy(out / file, args.logs / f"{it.name}-{it.seed}-{Path(file).name}")
    if (out / "summary.json").exists():
        summary = json.loads((out / "summary.json").read_text())
        notes = [(answers if it.apart else anonymity)(it.build, out), *own_accounts(summary["nodes"][: it.servers])]
        notes += browser_notes(summary) if it.browsers else []
        line += [*figures(scratch / "vote", out), " ".join(notes)]
    print(",".join(map(short, line)), flush=True)


def browser_notes(summary):
    void = summary["generator"]["void"] or (summary["requests"].get("held_up") and "the host held up ballots that were lost")
    lost, connections = summary["requests"]["left_out_in_time"], summary["connections_per_member"]
    return [f"lost={lost}", f"connections={connections}"] + ([f"VOID: {void}"] if void else [])


def own_accounts(servers):
    """The means of what the servers say that they used from the seal to the result: CPU, and MiB by kind."""
    accounts = [it["seal_to_result"] for it in servers if it.get("seal_to_result")]
    flat = [{"own_cpu_s": it["cpu_s"]} | it["received_mib"] for it in accounts]
    return [f"{key}={mean(it[key] for it in flat):.3g}" for key in (flat[0] if flat else ())]


class Node:
    """A node's process, with its own faults, until the `with` block ends."""

    def __init__(self, it, number, folder, log, cgroup):
        self.it, self.log, self.clock_file = it, log, folder.with_suffix(".clock")
        self.accepted, self.is_over, self.changed = 0, False, threading.Condition()
        self.batches = json.loads(next(folder.glob("rounds/*/manifest.json")).read_text())["batches"]
        own = [fault for fault in it.faults if fault["server"] == number]
        liars = {fault["server"] for fault in it.faults if fault["do"] == "misbehave"}
        command = [it.build.parmix, "serve"]
        if number in liars:
            command = [it.build.liar, *(f"--as={fault['as']}" for fault in own if "as" in fault)]
            command += [f"--accomplices={other}" for other in liars - {number}]
        self.clock_file.write_text("0")
        command += [folder, "--events", "--clock-offset-file", self.clock_file]
        if cgroup:
            # The node reads its memory limit as it starts, so it must be in the group by then.
            command = ["sh", "-c", 'echo $$ > "$0/cgroup.procs" && exec "$@"', cgroup, *command]
        self.process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
        self.threads = [threading.Thread(target=self.log_events)]
        self.threads += [threading.Thread(target=self.strike, args=[fault]) for fault in own if "after" in fault]

    def __enter__(self):
        for thread in self.threads:
            thread.start()

    def __exit__(self, *_):
        with self.changed:
            self.is_over = True
            self.changed.notify_all()
        self.process.kill()
        for thread in self.threads:
            thread.join()
        self.process.wait()

    def log_events(self):
        for line in self.process.stdout:
            self.log.write(line)
            with self.changed:
                self.accepted += '"event":"accepted"' in line and '"kind":"shuffle"' in line
                self.changed.notify_all()

    def sleep(self, seconds):
        """Returns whether the round is still on."""
        with self.changed:
            return not self.changed.wait_for(lambda: self.is_over, max(0, seconds))

    def strike(self, fault):
        if step := fault["after"].partition("step:")[2]:
            with self.changed:
                self.changed.wait_for(lambda: self.is_over or self.accepted >= int(step) * self.batches)
        moment_s = {"open": self.it.open_s, "close": self.it.cutoff_s - CLOSING_S, "cutoff": self.it.cutoff_s}.get(fault["after"], time.time())
        if fault["do"] == "cut" or not self.sleep(moment_s + fault["at_ms"] / 1000 - time.time()):
            return
        print(f"{self.it.name}: {fault['do']} at {time.time() - self.it.cutoff_s:+.1f} s from the cutoff", flush=True)
        if fault["do"] == "skew":
            self.clock_file.write_text(str(fault["by_ms"]))
        else:
            self.process.send_signal(signal.SIGKILL if fault["do"] == "kill" else signal.SIGSTOP)
        while fault["do"] == "slow" and self.sleep(0.09):
            self.process.send_signal(signal.SIGCONT)
            self.sleep(0.01)
            self.process.send_signal(signal.SIGSTOP)


def play_nodes(it, args, scratch):
    numbers = range(args.node, max(it.servers, NODES), len(args.hosts.split(",")))
    # A node needs only the round's settings, which do not depend on the requests.
    prepare(it, args, scratch, 1, numbers)
    logs = [args.logs / f"{it.name}-{it.seed}-node-{number}.log" for number in numbers]
    with ExitStack() as running:
        for number, path in zip(numbers, logs):
            log = running.enter_context(path.open("a", buffering=1))
            running.enter_context(Node(it, number, scratch / f"out/nodes/{number}", log, args.cgroup))
        time.sleep(max(0, it.end_s - time.time()))
    print(f"{it.name}: timeline={timeline(logs[0], it.cutoff_s)}", flush=True)


def timeline(log, cutoff_s):
    """A server's tasks as kind, start and length, in tenths of a second from the cutoff; capitals are checks."""
    began, spans = {}, []
    for line in log.read_text().splitlines():
        if line.startswith("{") and line.endswith("}") and "task" in (event := json.loads(line)):
            at = round(event["at_ms"] / 100 - cutoff_s * 10)
            task = json.dumps([event["task"], event.get("checking")])
            if event["event"] == "started":
                began[task] = at
            elif event["event"] == "finished" and task in began:
                kind = {"shuffle": "s", "share": "d", "output": "o"}[event["task"]["kind"]]
                spans.append(f"{kind if event['checking'] is None else kind.upper()}{began[task]}+{at - began[task]}")
    return "".join(spans)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("cases", nargs="+")
    add("--hosts", required=True, help="the nodes' machines, servers first, joined by commas")
    add("--start", type=int, required=True, help="when the first round is set up, in seconds since 1970")
    add("--node", type=int, help="this machine's place in --hosts; leave it out on the clients' machine")
    add("--plan", action="store_true", help="only print when each round opens, closes and is stopped")
    add("--new", type=Build, default="target/release", metavar="FOLDER", help="the programs to measure")
    add("--old", type=Build, metavar="FOLDER", help="other programs, to compare with")
    add("-n", type=int, default=400_000, help="ballots")
    add("--rate", type=int, default=10_000, help="submissions a second")
    add("--surge", action="store_true", help="an opening rush, and a closing surge that peaks at --rate")
    add("--early-seal-s", type=float, help="how long before the close the early seal comes; 0 for none")
    add("--round-trip-ms", type=float, default=50, help="added between browsers and servers")
    add("--threads", type=int, help="for each node, where several share a machine")
    add("--cgroup", type=Path, help="the folder of a control group for the nodes, such as one with a memory limit")
    add("--runs", type=int, default=1)
    add("--lead-s", type=int, help="the time for keys and encryption; the default suits 8 cores")
    add("--after-s", type=int, help="from the cutoff until the nodes are stopped; thin links need more")
    add("--first-port", type=int, default=7000)
    add("--scratch", type=Path, help="where to put the nodes' data and the record")
    add("--logs", type=Path, default=Path("logs"), help="where to leave events and summaries")
    args = parser.parse_args()
    rounds = list(plan(args))
    if args.plan:
        for it in rounds:
            print(f"{it.name}: opens at {it.open_s}, cutoff at {it.cutoff_s}, stopped at {it.end_s}")
        return
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    args.logs.mkdir(parents=True, exist_ok=True)
    if args.node is None:
        print(COLUMNS, flush=True)
    for it, begins_s in zip(rounds, [0] + [it.end_s for it in rounds]):
        time.sleep(max(0, begins_s - time.time()))
        with tempfile.TemporaryDirectory(prefix="parmix-bench-", dir=args.scratch) as scratch:
            (play_clients if args.node is None else play_nodes)(it, args, Path(scratch))


if __name__ == "__main__":
    main()
