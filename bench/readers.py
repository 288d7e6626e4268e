#!/usr/bin/env python3
"""Plays a round with and without a crowd at the public page, and prints a line of CSV for each run.

    bench/readers.py --cores 0,1 --crowd-core 2 --old ../old/target/release

Four servers, a witness and the auditor share `--cores`. From the cutoff on, new visitors come at a fixed rate, each from
a loopback address of their own and over a new TLS connection, and ask for what the public page does. The crowd stays for
20 s after the record is verified, and `after_cpu` is the cores that a server then uses.
"""

import argparse
import json
import multiprocessing
import os
import random
import re
import signal
import socket
import ssl
import subprocess
import tempfile
import threading
import time
from collections import Counter
from pathlib import Path
from urllib.parse import urlsplit

COLUMNS = "build,crowd,seed,exit,result_s,verified_s,mix_cpu_s,visits,served,turned_away,late,sent_mbit_s,after_cpu"
AFTER_S = 20
THREADS = 400
TLS = ssl._create_unverified_context()


def visit(url, status_path, counts):
    source = (f"127.{random.randrange(128, 192)}.{random.randrange(256)}.{random.randrange(1, 255)}", 0)

    def get(node, path):
        """Python's own HTTP client is too slow for this."""
        node.sendall(f"GET {url.path}{path} HTTP/1.1\r\nhost: x\r\naccept-encoding: gzip\r\n\r\n".encode())
        head, _, body = node.recv(65536).partition(b"\r\n\r\n")
        length = re.search(rb"content-length: (\d+)", head)
        left = int(length[1]) - len(body) if length else 0
        counts["bytes"] += len(head) + len(body) + left
        while left > 0 and (more := node.recv(65536)):
            left -= len(more)
        return head.startswith(b"HTTP/1.1 200")

    try:
        with TLS.wrap_socket(socket.create_connection((url.hostname, url.port), 10, source)) as node:
            is_served = get(node, "/") and get(node, "/v1/manifest") and get(node, status_path)
            if is_served and get(node, "/v1/summary"):
                get(node, "/v1/comments?q=&offset=0&limit=8")
        counts["served" if is_served else "turned_away"] += 1
    except OSError:
        counts["turned_away"] += 1


def crowd(manifest, status_path, rate, core, stop, report):
    """The load is open-loop: a visit that cannot begin within a second of its time is counted as late, and dropped."""
    os.sched_setaffinity(0, [core])
    urls, began = [urlsplit(node["url"]) for node in manifest["servers"]], manifest["times"]["cutoff_ms"] / 1000
    numbers, counts = iter(range(10**9)), [Counter() for _ in range(THREADS)]

    def visitor(counts):
        for number in numbers:
            wait_s = began + number / rate - time.time()
            time.sleep(max(0, wait_s))
            if stop.value:
                return
            counts["visits"] += 1
            if wait_s < -1:
                counts["late"] += 1
            else:
                visit(urls[number % len(urls)], status_path, counts)

    threads = [threading.Thread(target=visitor, args=[own]) for own in counts]
    [thread.start() for thread in threads]
    [thread.join() for thread in threads]
    report.put((sum(counts, Counter()), time.time() - began))


def cpu_s(pids):
    fields = [Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split() for pid in pids]
    return sum(int(stat[11]) + int(stat[12]) for stat in fields) / os.sysconf("SC_CLK_TCK")


def children(pid):
    pids = [int(child) for tasks in Path(f"/proc/{pid}/task").glob("*/children") for child in tasks.read_text().split()]
    return {child: Path(f"/proc/{child}/cmdline").read_text().split("\0") for child in pids}


def wait_for(condition, lab):
    while not (found := condition()):
        assert lab.poll() is None, "the rehearsal ended early"
        time.sleep(0.1)
    return found


def play(args, build, rate, seed, folder):
    program, workload, out = build / "parmix-lab", folder / "workload", folder / "out"
    shape = f"-n {args.n} --window-s {args.n // 200} --steady --tidy --browsers --think-s 1 --servers 4 --tolerate 1"
    shape += f" --apart --comment-bytes 1000 --full-comments --seed {seed}"
    subprocess.run([program, "workload", workload, *shape.split()], check=True, capture_output=True)
    command = ["taskset", "-c", args.cores, program, "rehearse", workload, "--out", out, "--no-receipts"]
    lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    wait_for((out / "manifest.json").exists, lab)
    time.sleep(1)
    manifest = json.loads((out / "manifest.json").read_bytes())
    status_path = "/v1/overview" if b"/v1/overview" in (build / "parmix").read_bytes() else "/v1/status"
    stop, report = multiprocessing.Value("b", False, lock=False), multiprocessing.Queue()
    if rate:
        multiprocessing.Process(target=crowd, args=[manifest, status_path, rate, args.crowd_core, stop, report]).start()
    time.sleep(max(0, manifest["times"]["cutoff_ms"] / 1000 - time.time()))
    running = children(lab.pid)
    auditor = next(pid for pid, words in running.items() if "verify" in words)
    servers = sorted(pid for pid, words in running.items() if "serve" in words)[:4]
    # The lab would stop the nodes once its auditor has ended, so it is paused for the last measurement.
    wait_for(lambda: not Path(f"/proc/{auditor}/exe").exists(), lab)
    time.sleep(0.05)
    lab.send_signal(signal.SIGSTOP)
    time.sleep(AFTER_S - 5)
    try:
        before = cpu_s(servers)
        time.sleep(5)
        after_cpu = (cpu_s(servers) - before) / 5 / len(servers)
    except FileNotFoundError:
        # The lab was quicker, so only the run's times are of use.
        after_cpu = float("nan")
    stop.value = True
    counts, took_s = report.get() if rate else (Counter(), 1)
    lab.send_signal(signal.SIGCONT)
    code, summary = lab.wait(), json.loads((out / "summary.json").read_bytes())
    times = [summary[name] for name in ("close_to_result_s", "close_to_verified_s", "server_cpu_s")]
    visits = [counts[name] for name in ("visits", "served", "turned_away", "late")]
    return [rate, seed, code, *times, *visits, f"{8e-6 * counts['bytes'] / took_s / 4:.1f}", f"{after_cpu:.3f}"]


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--new", type=Path, default=Path("target/release"))
    parser.add_argument("--old", type=Path)
    parser.add_argument("--cores", required=True)
    parser.add_argument("--crowd-core", type=int, required=True)
    parser.add_argument("--rate", type=int, default=800, help="visitors a second, over all servers")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("-n", type=int, default=4000, help="ballots")
    args = parser.parse_args()
    cases = [("new", args.new, 0), ("new", args.new, args.rate)] + ([("old", args.old, args.rate)] if args.old else [])
    print(COLUMNS, flush=True)
    for _ in range(args.runs):
        seed = random.randrange(10**6)
        for name, build, rate in cases:
            with tempfile.TemporaryDirectory() as folder:
                print(name, *play(args, build, rate, seed, Path(folder)), sep=",", flush=True)


if __name__ == "__main__":
    main()
