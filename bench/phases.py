#!/usr/bin/env python3
"""Prints, as Markdown, when the servers finished each phase of a mix, what their cores did, and how the last differed.

    bench/phases.py node-*.log auditor.log machine-*.log

The first two are as for `bench/timeline.py`. The others are what `bench/machine_load.py` printed on each machine.
Times are in seconds from the seal.
"""

import argparse
from bisect import bisect_left
from collections import Counter, defaultdict
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from statistics import mean

from timeline import AUDITOR, Event, began, read

CORE_TIMES = {"programs_ms": "computing", "kernel_ms": "in the kernel", "stolen_ms": "lost to the host"}
WAITS = ["idle in a job", "idle for the disk", "idle for a download", "idle for other servers"]


@dataclass
class Machine:
    """One machine's readings, and the jobs and downloads of its node."""

    readings: list[Event]
    work: list[Event]

    def between(self, start: float, end: float) -> list[Event]:
        first, last = (bisect_left(self.readings, t, key=lambda it: it["t"]) for t in (start, end))
        return self.readings[first : last + 1]

    def rate(self, total: str, start: float, end: float) -> float:
        first, *_, last = self.between(start, end)
        return float((last[total] - first[total]) / (last["t"] - first["t"]))

    def wait_at(self, t: float) -> str:
        now = [it for it in self.work if began(it) <= t < it["t"]]
        on_disk = [it for it in now if t > it["t"] - (it.get("write_ms", 0) + it.get("store_ms", 0)) / 1000]
        is_computing = any(it["event"] == "job" and it not in on_disk for it in now)
        return WAITS[0 if is_computing else 1 if on_disk else 2 if now else 3]

    def core_shares(self, start: float, end: float) -> dict[str, float]:
        """How the cores' time divides, in percent."""
        spent: Counter[str] = Counter()
        readings = self.between(start, end)
        for before, after in pairwise(readings):
            spent.update({name: after[total] - before[total] for total, name in CORE_TIMES.items()})
            spent[self.wait_at((before["t"] + after["t"]) / 2)] += after["idle_ms"] - before["idle_ms"]
        return {name: 100 * spent[name] / spent.total() for name in [*CORE_TIMES.values(), *WAITS]}


def jobs_by_phase(jobs: list[Event], is_apart: bool) -> dict[str, list[Event]]:
    phase_steps = (max(it["task"].get("step", 0) for it in jobs) + 1) // 2
    decrypted = sorted({it["task"]["batch"] for it in jobs if it["task"]["kind"] == "share"})
    comments = decrypted[len(decrypted) // 2 :] if is_apart else []
    phases = defaultdict(list)
    for job in jobs:
        track, step = "comments" if job["task"]["batch"] in comments else "answers", job["task"].get("step")
        phase = f"{track}: decryption" if step is None else f"{track}: phase two" if step >= phase_steps else "phase one"
        phases[phase].append(job)
    return phases


def finishes(jobs: list[Event]) -> list[tuple[float, int]]:
    """When each server ended its last job, the earliest first."""
    return sorted((t, node) for node, t in {it["node"]: it["t"] for it in jobs}.items())


def nine_tenths(ends: list[tuple[float, int]]) -> float:
    return ends[len(ends) * 9 // 10 - 1][0]


def print_row(*cells: object) -> None:
    print("| " + " | ".join(f"{it:.1f}" if isinstance(it, float) else str(it) for it in cells) + " |")


def print_head(*cells: str) -> None:
    print()
    print_row(*cells)
    print("|---" * len(cells) + "|")


def print_phases(phases: dict[str, list[Event]], servers: dict[int, Machine]) -> None:
    print_head("phase", "began", "half", "90%", "last", "tail", "the last server", "its jobs; mean", "its % lost to the host; mean", "its % idle; mean")
    for phase, jobs in sorted(phases.items(), key=lambda it: it[1][-1]["t"]):
        start, ends = min(map(began, jobs)), finishes(jobs)
        end, last = ends[-1]
        shares = {node: machine.core_shares(start, end) for node, machine in servers.items()}
        counts = Counter(it["node"] for it in jobs)
        by_server = [
            {node: float(counts[node]) for node in servers},
            {node: it["lost to the host"] for node, it in shares.items()},
            {node: sum(it[wait] for wait in WAITS) for node, it in shares.items()},
        ]
        beside_mean = [f"{it[last]:.0f}; {mean(it.values()):.0f}" for it in by_server]
        print_row(phase, start, ends[len(ends) // 2][0], nine_tenths(ends), end, end - nine_tenths(ends), last, *beside_mean)


def print_machines(groups: dict[str, list[Machine]], end: float) -> None:
    print_head(f"% of the cores' time, to {end:.1f} s", *CORE_TIMES.values(), *WAITS, "MB/s in", "MB/s out", "% of the time with the disk busy")
    for name, machines in groups.items():
        shares = [machine.core_shares(0, end) for machine in machines]
        figures = [mean(it[kind] for it in shares) for kind in shares[0]]
        figures += [mean(it.rate(total, 0, end) for it in machines) / unit for total, unit in (("received", 1e6), ("sent", 1e6), ("disk_ms", 10))]
        print_row(name, *map(round, figures))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("logs", type=Path, nargs="+")
    events = read(parser.parse_args().logs)
    result_s = min(it["t"] for it in events if it.get("phase") == "published")
    work = [it for it in events if it["event"] in ("job", "download") and it["task"] and 0 < it["t"] <= result_s]
    jobs = [it for it in work if it["event"] == "job"]

    def machine(node: int) -> Machine:
        readings = [it for it in events if it["event"] == "machine" and it["node"] == node]
        return Machine(readings, [it for it in work if it["node"] == node])

    servers = {node: machine(node) for node in sorted({it["node"] for it in jobs})}
    verdict_s = max(it["t"] for it in events if it["event"] == "audit")
    print(f"The result came after {result_s:.1f} s, and the verdict after {verdict_s:.1f} s.")
    print_phases(jobs_by_phase(jobs, any(it.get("phase") == "answers-published" for it in events)), servers)
    groups = {"all servers": list(servers.values()), "the auditor": [machine(AUDITOR)]}
    print_machines(groups | {f"server {node}": [it] for node, it in servers.items()}, nine_tenths(finishes(jobs)))


if __name__ == "__main__":
    main()
