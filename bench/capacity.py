#!/usr/bin/env python3
"""Holds `parmix preflight`'s members a second against what real servers spend on browsers, and prints a line of CSV.

It plays a quiet vote and a busy one, and reads the servers' CPU time in the middle of each. Their difference gives what a
ballot costs every node, and what the board costs by itself. The port's threads give what a visit costs. Those three
give the rate at which two cores are nine tenths busy, with three of nine servers down. `preflight` runs in both votes.
"""

import argparse
import json
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from rounds import Build, short

CORES, USABLE, SERVERS_UP = 2, 0.9, 6
QUIET_RATE = 100
# Seconds from the opening. No page is opened before it, and pages are opened all through the measurement.
THINK_S, FIRST_CAST_S, MEASURED_S, WINDOW_S = 8, 11, (12, 22), 31


@dataclass
class Vote:
    port_cores: float
    other_cores_a_node: float
    preflight: int


def cpu_s(out: Path) -> tuple[float, float]:
    """What all nodes' ports have used, and what the rest of a node has on average."""
    port_ns = other_ns = nodes = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            words = (process / "cmdline").read_text()
            if str(out / "nodes") not in words:
                continue
            nodes += 1
            # The process's own figure includes the threads that have ended.
            all_ns = time.clock_gettime_ns(~int(process.name) << 3 | 2)
            threads = [it for it in process.glob("task/*") if (it / "comm").read_text().startswith("port")]
            own_ns = sum(int((it / "schedstat").read_text().split()[0]) for it in threads)
            port_ns, other_ns = port_ns + own_ns, other_ns + all_ns - own_ns
        except OSError:
            continue  # The process has ended.
    return port_ns / 1e9, other_ns / 1e9 / nodes


def play(build: Build, rate: int, scratch: Path) -> Vote:
    vote, out, casting_s = scratch / "vote", scratch / "out", WINDOW_S - FIRST_CAST_S
    shape = f"-n {rate * casting_s} --window-s {WINDOW_S} --last-ms 0 --steady --tidy --browsers --think-s {THINK_S}"
    build.write_workload(vote, f"{shape} --full-comments --apart")
    requests = [json.loads(line) for line in (vote / "clients.jsonl").open()]
    moved = (it | {"at_ms": 1000 * FIRST_CAST_S + it["at_ms"] * casting_s // WINDOW_S} for it in requests)
    (vote / "clients.jsonl").write_text("".join(json.dumps(it) + "\n" for it in moved))
    with ThreadPoolExecutor() as pool:
        rehearsal = pool.submit(build.rehearse, vote, out, f"--no-mirror --no-receipts --threads {CORES}")
        while not (out / "history.jsonl").exists():
            assert not rehearsal.done(), rehearsal.result().stderr
            time.sleep(0.2)
        open_s = json.loads((out / "manifest.json").read_text())["times"]["open_ms"] / 1000
        readings = []
        for seconds in MEASURED_S:
            time.sleep(max(0, open_s + seconds - time.time()))
            readings.append((time.time(), *cpu_s(out)))
        said = subprocess.run([build.parmix, "preflight", min((out / "nodes").iterdir())], capture_output=True, text=True)
        assert rehearsal.result().returncode == 0, rehearsal.result().stdout + rehearsal.result().stderr
    figure = re.search(r"about (\d+) members a second", said.stdout + said.stderr)
    assert figure, said.stdout + said.stderr
    took_s, port_s, other_s = (after - before for before, after in zip(*readings, strict=True))
    return Vote(port_s / took_s, other_s / took_s, int(figure[1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("rate", type=int, help="members a second in the busy vote: as many as this host can play")
    parser.add_argument("--build", type=Build, default="target/release", metavar="FOLDER", help="the programs to measure")
    parser.add_argument("--scratch", type=Path, help="where to put the nodes' data and the record")
    args = parser.parse_args()
    votes = []
    for rate in (QUIET_RATE, args.rate):
        with tempfile.TemporaryDirectory(prefix="parmix-bench-", dir=args.scratch) as scratch:
            votes.append(play(args.build, rate, Path(scratch)))
    quiet, busy = votes
    visit_s = (busy.port_cores - quiet.port_cores) / (args.rate - QUIET_RATE)
    ballot_s = (busy.other_cores_a_node - quiet.other_cores_a_node) / (args.rate - QUIET_RATE)
    board_cores = quiet.other_cores_a_node - QUIET_RATE * ballot_s
    real = (USABLE * CORES - board_cores) / (ballot_s + visit_s / SERVERS_UP)
    print("rate,visit_us,ballot_us,board_cores,by_real_nodes,by_preflight_when_quiet,by_preflight_when_busy")
    print(",".join(map(short, [args.rate, 1e6 * visit_s, 1e6 * ballot_s, board_cores, real, quiet.preflight, busy.preflight])))


if __name__ == "__main__":
    main()
