#!/usr/bin/env python3
"""Plays rounds one after another across machines, and prints a line of CSV for each.

Give every machine the same arguments, and each node's machine its number as well:

    bench/machines.py b9 b9-lost --hosts a,b,c,d,e,f,g,h,i,j,k --clients l --node 4     # on e
    bench/machines.py b9 b9-lost --hosts a,b,c,d,e,f,g,h,i,j,k --clients l              # on l

A case is words joined by hyphens: `b18` for eighteen batches; `lost` to kill three servers once three
eighths of the shuffles are accepted; and the name of a build, given as `--build NAME=PATH`. A build
named `cascade` is taken to make four shuffles in all. The cases take turns.

`m36` asks for 36 servers, and as many batches. With fewer hosts than nodes, the nodes are dealt round
them, and only each host's first can be lost, restarted or put on a timeline.

The clients' machine tells the others each round's seed and time, asks each for its report when the
round is over, and hangs up. Every key follows from the seed, so use a network that nobody else can reach.
"""

import argparse
import json
import math
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import threading
import time
from dataclasses import dataclass
from pathlib import Path
from statistics import mean
from urllib.request import urlopen

from run import COLUMNS, anonymity, figures, short, verify

SERVERS = 9
THRESHOLD = 4
# The generator's closing surge peaks at this many times the mean rate.
SURGE = 4.5


@dataclass
class Case:
    name: str
    parmix: str
    servers: int = SERVERS
    batches: int = 0
    lost: bool = False
    cascade: bool = False

    @classmethod
    def parse(cls, name, args):
        case, builds = cls(name, args.parmix), dict(build.split("=", 1) for build in args.build)
        for word in name.split("-"):
            if word == "lost":
                case.lost = True
            elif word in builds:
                case.parmix, case.cascade = builds[word], word == "cascade"
            elif word[:1] == "b" and word[1:].isdigit():
                case.batches = int(word[1:])
            elif word[:1] == "m" and word[1:].isdigit():
                case.servers = int(word[1:])
            else:
                sys.exit(f"{name}: `{word}` is not mN, bN, `lost`, or a build named with --build")
        case.batches = case.batches or case.servers
        return case

    def nodes_at(self, place, hosts):
        return range(place, max(self.servers, 3 * THRESHOLD - 1), len(hosts.split(",")))

    def shuffles(self):
        return THRESHOLD if self.cascade else 2 * THRESHOLD * self.batches


def window_s(args):
    return args.n / args.rate * (SURGE if args.surge else 1) + 0.5


def write_workload(case, args, scratch, seed, submissions):
    shape = f"-n {submissions} --members {args.n + args.n // 24} --window-s {window_s(args)}"
    shape += f" --full-comments --batches {case.batches} --give-up-s {args.give_up_s} --seed {seed}"
    shape += f" --servers {case.servers}" + ("" if args.surge else " --steady")
    subprocess.run([case.parmix, "workload", scratch / "vote", *shape.split()], check=True, capture_output=True)


def rehearse(case, scratch, flags):
    command = [case.parmix, "rehearse", scratch / "vote", "--out", scratch / "out", *flags.split()]
    return subprocess.run(command, capture_output=True, text=True)


def prepare(case, args, scratch, seed, open_at, nodes=()):
    flags = f"--prepare --hosts {args.hosts} --seed {seed} --open-at {open_at}"
    flags += "" if args.mirrors else " --no-mirror"
    flags += f" --threads {args.threads}" if args.threads else ""
    done = rehearse(case, scratch, f"{flags} --only {','.join(map(str, nodes))}")
    if done.returncode:
        sys.exit(done.stderr)


def play_clients(case, args, scratch, listener):
    seed = random.randrange(10_000)
    write_workload(case, args, scratch, seed, args.n)
    nodes = [listener.accept()[0] for _ in args.hosts.split(",")]
    open_at = math.ceil(time.time() + (args.lead_s or 12 + args.n / 15_000))
    for node in nodes:
        node.sendall(f"{case.name} {seed} {open_at}\n".encode())
    prepare(case, args, scratch, seed, open_at)
    print(f"{case.name}-{seed}: cutoff at {open_at + window_s(args)}", file=sys.stderr, flush=True)
    done = rehearse(case, scratch, "--attach --no-receipts" + (" --wait-for-mirrors" if args.mirrors else ""))
    print(done.stdout + done.stderr[-1000:], file=sys.stderr, flush=True)
    reports = sorted(map(ask_for_report, nodes), key=lambda report: report["node"])
    for node in nodes:
        node.close()

    line, out = [case.name, seed, done.returncode], scratch / "out"
    if (out / "summary.json").exists():
        shutil.copy(out / "summary.json", args.logs / f"{case.name}-{seed}.json")
        summary = json.loads((out / "summary.json").read_text())
        line += figures(summary, case.servers)
        if summary["outcome"] == "published":
            notes = [anonymity, verify] if args.verify_again else [anonymity]
            more = [note(case.parmix, out) for note in notes]
            more += own_accounts(summary["nodes"][: case.servers])
            more += [f"restart_s={it['restart_s']:.1f}" for it in reports if "restart_s" in it]
            if args.timeline:
                more.append("timeline=" + "|".join(it["tasks"] for it in reports[:SERVERS]))
            line.append(" ".join(more))
    print(",".join(map(short, line)), flush=True)


def own_accounts(servers):
    """The means of what the servers say that they used from the seal to the result: CPU, and MiB by kind."""
    accounts = [it["seal_to_result"] for it in servers if it.get("seal_to_result")]
    flat = [{"own_cpu_s": it["cpu_s"]} | it["received_mib"] for it in accounts]
    return [f"{key}={mean(it[key] for it in flat):.3g}" for key in (flat[0] if flat else ())]


def ask_for_report(node):
    node.sendall(b"report\n")
    with node.makefile() as told:
        return json.loads(told.readline())


def play_node(case, args, scratch):
    with connect(args.clients, args.port) as clients, clients.makefile() as told:
        name, seed, open_at = told.readline().split()
        if name != case.name:
            sys.exit(f"the clients are at {name} and this node at {case.name}; give both the same arguments")
        # A node needs only the round's settings, which do not depend on the requests.
        write_workload(case, args, scratch, seed, 1)
        numbers = case.nodes_at(args.node, args.hosts)
        prepare(case, args, scratch, seed, open_at, numbers)
        doomed = case.lost and args.node in args.lose
        command = [case.parmix, "serve", scratch / f"out/nodes/{args.node}", "--events"]
        log_path = args.logs / f"{name}-{seed}.log"
        with log_path.open("a", buffering=1) as log:
            node = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True)
            folders = [scratch / f"out/nodes/{number}" for number in numbers[1:]]
            neighbours = [subprocess.Popen([case.parmix, "serve", it], stderr=log) for it in folders]
            last = math.ceil(case.shuffles() * 3 / 8) if doomed else None
            follower = threading.Thread(target=follow, args=(node, log, last))
            follower.start()
            try:
                told.readline()
                report = {"node": args.node, "tasks": tasks(log_path, int(open_at) + window_s(args))}
                if args.node == args.restart:
                    height = status(args).get("height", 0)
                    node.kill()
                    follower.join()
                    node = subprocess.Popen(command, stdout=log, stderr=log)
                    report["restart_s"] = seconds_until_in_step(args, height)
                clients.sendall(json.dumps(report).encode() + b"\n")
                told.read()
            finally:
                for process in [node, *neighbours]:
                    process.kill()
                    process.wait()
                follower.join()


def status(args):
    """What this machine's node says of itself, if it answers."""
    host, port = args.hosts.split(",")[args.node], 7002 + 3 * args.node
    try:
        with urlopen(f"http://{host}:{port}/v1/status", timeout=5) as answer:
            return json.load(answer)
    except OSError:
        return {}


def seconds_until_in_step(args, height):
    began = time.monotonic()
    while time.monotonic() - began < args.give_up_s:
        now = status(args)
        if now.get("ready") and now["height"] >= height:
            return time.monotonic() - began
        time.sleep(0.1)
    return math.inf


def tasks(log_path, cutoff_s):
    """A server's tasks as kind, start and length, in tenths of a second from the cutoff; capitals are checks."""
    began, spans = {}, []
    for line in log_path.read_text().splitlines():
        if line.startswith("{") and line.endswith("}") and "task" in (event := json.loads(line)):
            at = round(event["at_ms"] / 100 - cutoff_s * 10)
            task = json.dumps([event["task"], event.get("checking")])
            if event["event"] == "started":
                began[task] = at
            elif event["event"] == "finished" and task in began:
                kind = {"shuffle": "s", "share": "d", "output": "o"}[event["task"]["kind"]]
                spans.append(f"{kind if event['checking'] is None else kind.upper()}{began[task]}+{at - began[task]}")
    return "".join(spans)


def follow(node, log, last):
    """Logs a node's events, and kills it when it has seen `last` shuffles accepted."""
    accepted = 0
    for line in node.stdout:
        log.write(line)
        accepted += '"event":"accepted"' in line and '"kind":"shuffle"' in line
        if accepted == last:
            node.kill()
            log.write(json.dumps({"at_ms": int(time.time() * 1000), "event": "killed"}) + "\n")
            break
    node.wait()


def connect(host, port):
    while True:
        try:
            return socket.create_connection((host, port))
        except OSError:
            time.sleep(0.2)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("cases", nargs="+")
    add("--hosts", required=True, help="the nodes' machines, servers first, joined by commas")
    add("--clients", required=True, metavar="HOST", help="the machine that plays the clients")
    add("--node", type=int, help="this machine's place in --hosts; leave it out on the clients' machine")
    add("--port", type=int, default=6999, help="on the clients' machine")
    add("--parmix", default="target/release/parmix")
    add("--build", action="append", default=[], metavar="NAME=PATH", help="another build, for cases to name")
    add("-n", type=int, default=400_000, help="ballots")
    add("--rate", type=int, default=10_000, help="submissions a second")
    add("--surge", action="store_true", help="an opening rush, and a closing surge that peaks at --rate")
    add("--threads", type=int, help="for each node, where several share a machine")
    add("--runs", type=int, default=3)
    add("--lose", type=lambda text: set(map(int, text.split(","))), default="2,3,4", help="who is killed")
    add("--lead-s", type=float, help="the time for keys and encryption; the default suits 8 cores")
    add("--give-up-s", type=int, default=900)
    add("--mirrors", action="store_true", help="nodes copy and verify the record, and the clients wait for that")
    add("--verify-again", action="store_true", help="also time `parmix verify` in a process of its own")
    add("--restart", type=int, metavar="NODE", help="after each round, kill this node and time its return")
    add("--timeline", action="store_true", help="add each server's tasks to the line, for bench/plot.py")
    add("--scratch", type=Path, help="where to put the nodes' data and the record")
    add("--logs", type=Path, default=Path("logs"), help="where to leave events and summaries")
    args = parser.parse_args()
    cases = [Case.parse(name, args) for name in args.cases]
    if args.mirrors and any(case.lost for case in cases):
        parser.error("with --mirrors, the clients would wait for the lost servers")
    args.logs.mkdir(parents=True, exist_ok=True)
    if args.node is None:
        listener = socket.create_server(("127.0.0.1" if args.clients == "localhost" else "", args.port))
        print(COLUMNS, flush=True)
    for case in cases * args.runs:
        with tempfile.TemporaryDirectory(prefix="parmix-bench-", dir=args.scratch) as scratch:
            if args.node is None:
                play_clients(case, args, Path(scratch), listener)
            else:
                play_node(case, args, Path(scratch))


if __name__ == "__main__":
    main()
