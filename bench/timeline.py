#!/usr/bin/env python3
"""Shows where the wait from the seal to the verdict went: how busy each server was, and the critical path.

    bench/timeline.py out                          # what `parmix-lab rehearse --out` left
    bench/timeline.py node-*.log auditor.log       # from separate machines, whose clocks must agree

A node's log is what `parmix serve --events` printed, and its number is the last in the file's name. The auditor's is the
standard error of `parmix verify --follow --events`. Times are in seconds from the seal.
"""

import argparse
import json
import re
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

Event = dict[str, Any]
AUDITOR = -1
# The events of one cause and its effect may be printed in either order.
SLACK_S = 0.003


def lines_of(path: Path) -> Iterator[Event]:
    for line in path.read_text(errors="replace").splitlines():
        if line.startswith("{") and line.endswith("}") and '"event"' in line:
            yield json.loads(line)


def read(paths: list[Path]) -> list[Event]:
    """Every event from the seal on, in order, with its `node` and its time `t`."""
    events = []
    for path in paths:
        if path.is_dir():
            open_ms = json.loads((path / "manifest.json").read_text())["times"]["open_ms"]
            events += [it | {"at_ms": open_ms + it["ms"]} for it in lines_of(path / "logs/events.jsonl")]
            events += [it | {"node": AUDITOR} for log in path.glob("logs/auditor.log") for it in lines_of(log)]
        else:
            node = AUDITOR if "auditor" in path.name else int(re.findall(r"\d+", path.stem)[-1])
            events += [it | {"node": node} for it in lines_of(path)]
    seal_ms = min(it["at_ms"] for it in events if it.get("phase") in ("sealed", "mixing"))
    return sorted((it | {"t": (it["at_ms"] - seal_ms) / 1000} for it in events), key=lambda it: it["t"])


def name(task: Event | None) -> str:
    return f"{task['kind']} {task['batch']}" + (f".{task['step']}" if "step" in task else "") if task else ""


def began(event: Event) -> float:
    return float(event["t"] - sum(event.get(part, 0) for part in ("took_ms", "transfer_ms", "store_ms")) / 1000)


@dataclass
class Cpu:
    """One process's readings of its processor time."""

    samples: list[Event]

    def at(self, t: float) -> float:
        after = bisect_right(self.samples, t, key=lambda it: it["t"])
        low, high = self.samples[max(after - 1, 0)], self.samples[min(after, len(self.samples) - 1)]
        # An idle process gives no readings, so what it used after a gap was used at the gap's end.
        start = max(low["t"], high["t"] - 0.2)
        share = max(0, t - start) / (high["t"] - start) if high["t"] > start else 0
        return float(low["cpu_ms"] + share * (high["cpu_ms"] - low["cpu_ms"])) / 1000

    def cores(self, start: float, end: float) -> float:
        return (self.at(end) - self.at(start)) / (end - start)


def print_busy(events: list[Event], end: float, slice_s: float) -> None:
    cpus: dict[int, Cpu] = defaultdict(lambda: Cpu([]))
    for event in events:
        # Readings pause before the seal, so an earlier one would charge the last of intake to the mix.
        if "cpu_ms" in event and event["t"] >= 0:
            cpus[event["node"]].samples.append(event)
    auditor = cpus.pop(AUDITOR, None)
    cores = {node: cpu.samples[-1]["cores"] for node, cpu in sorted(cpus.items())}

    def busy(nodes: list[int], start: float, stop: float) -> float:
        return 100 * sum(cpus[node].cores(start, stop) for node in nodes) / sum(cores[node] for node in nodes)

    used = sum(cpu.at(end) - cpu.at(0) for cpu in cpus.values())
    print(f"result at {end:.2f} s; servers used {used:.0f} s of CPU, and were {busy(list(cores), 0, end):.0f}% busy:", end="")
    print("".join(f" {busy([node], 0, end):.0f}" for node in cores))
    jobs = [it for it in events if it["event"] == "job" and it["t"] > 0 and it["job"] == "Permute"]
    print("by server, shuffles/seconds of CPU:", *(f"{sum(it['node'] == node for it in jobs)}/{cpus[node].at(end) - cpus[node].at(0):.0f}" for node in cores))
    last = max(end, auditor.samples[-1]["t"]) if auditor else end
    if auditor:
        print(f"verdict at {last:.2f} s; the auditor used {auditor.at(last) - auditor.at(0):.0f} s of CPU")
    print("\n  from  busy  by server, in tenths   MB/s in | auditor: cores, MB to fetch, proofs to check | accepted")
    for start in (number * slice_s for number in range(int(last / slice_s) + 1)):
        stop = start + slice_s
        now = [it for it in events if start <= it["t"] < stop]
        tenths = "".join(str(min(9, int(busy([node], start, stop) / 10))) for node in cores)
        rate = sum(it["bytes"] for it in now if it["event"] == "download") / 1e6 / slice_s / len(cores)
        audit = ""
        if auditor:
            behind = next((it for it in reversed(now) if it["node"] == AUDITOR), {"bytes": [0, 0], "proofs": [0, 0]})
            (got, called_for), (checked, offered) = behind["bytes"], behind["proofs"]
            audit = f"{auditor.cores(start, stop):5.1f} {(called_for - got) / 1e6:6.0f} {offered - checked:4}"
        tasks = [it["work"]["task"] for it in now if it["event"] == "accepted" and it["node"] == min(cores)]
        steps = Counter(f"step {it['step']}" if "step" in it else it["kind"] for it in tasks)
        accepted = ", ".join(f"{count} of {step}" for step, count in sorted(steps.items()))
        print(f"{start:6.1f} {busy(list(cores), start, stop):4.0f}%  {tenths:<22} {rate:7.0f} | {audit:<18} | {accepted}")


def print_jobs(events: list[Event]) -> None:
    """The mean times of each kind of job and download."""
    kinds = defaultdict(list)
    for it in (it for it in events if it["t"] > 0 and it.get("task")):
        if it["event"] == "job":
            kinds[f"{it['job']} {it['task']['kind']} in {it['lane']}"].append(it)
        elif it["event"] == "download":
            kinds[f"download of up to {4 ** (it['bytes'].bit_length() // 2 + 1) / 1e6:7.1f} MB"].append(it)
    print("\nmean ms")
    for kind, alike in sorted(kinds.items()):
        parts = [part for part in ("took_ms", "read_ms", "write_ms", "transfer_ms", "store_ms") if part in alike[0]]
        means = ", ".join(f"{part[:-3]} {sum(it[part] for it in alike) / len(alike):.0f}" for part in parts)
        print(f"{len(alike):6} × {kind}: {means}")


def cause(events: list[Event], effect: Event) -> tuple[Event, str] | None:
    """The latest event that can have let `effect` begin, and what the time between them was spent on."""
    node, task = effect["node"], effect.get("task") or effect["work"]["task"]
    for it in reversed(events[: bisect_right(events, began(effect) + SLACK_S, key=lambda it: it["t"])]):
        other = it.get("task") or it.get("work", {}).get("task")
        if not other or it["t"] >= effect["t"] or it["event"] not in ("job", "download", "accepted"):
            continue
        is_here, is_same_batch = it["node"] == node, other["batch"] == task["batch"]
        # A phase, and decryption, wait for every batch.
        is_barrier = it["event"] == "accepted" and is_here and effect["event"] == "job" and effect["is_first"]
        if effect["event"] == "accepted":
            if it["event"] == "job" and other == task and it["checking"] is not None:
                return it, "board"
        elif is_barrier or (it["event"] == "accepted" and is_here and is_same_batch):
            return it, "planning"
        elif it["event"] == "job" and not is_here and it["checking"] is None:
            is_share = other["kind"] == "share" and is_same_batch
            is_offer = it["job"] in ("Shuffle", "Share", "Combine") or (it["job"], effect["event"]) == ("SendOutput", "download")
            if is_offer and (other == task or is_share) and (is_share or effect.get("checking", 0) is not None):
                return it, "board" if effect["event"] == "job" else "news of a blob"
        elif is_here and effect["event"] == "job":
            if is_same_batch or (it["event"] == "download" and effect["is_first"]) or it.get("lane") == effect["lane"]:
                return it, "planning"
    return None


def print_critical_path(events: list[Event], is_whole: bool) -> None:
    """Walks back from the last acceptance. Logs name no causes, so each is the latest that fits."""
    phase_steps = (max(it["task"].get("step", 0) for it in events if it.get("task")) + 1) // 2
    for it in events:
        if it["event"] == "job" and it["task"]:
            it["is_first"] = it["task"]["kind"] == "share" or it["task"].get("step") == phase_steps
    effect = max((it for it in events if it["event"] == "accepted" and it["node"] == 0), key=lambda it: it["t"])
    totals: dict[str, float] = defaultdict(float)
    path = []
    while True:
        task = effect.get("task") or effect["work"]["task"]
        what = str(effect.get("job", effect["event"]))
        path.append(f"{began(effect):7.3f} to {effect['t']:7.3f}  node {effect['node']}  {what} {name(task)} {effect.get('lane', '')}")
        disk_ms = effect.get("read_ms", 0) + effect.get("write_ms", 0)
        totals[what] += (effect.get("took_ms", 0) - disk_ms + effect.get("transfer_ms", 0)) / 1000
        totals["disk"] += (disk_ms + effect.get("store_ms", 0)) / 1000
        found = cause(events, effect)
        if not found or began(found[0]) < 0:
            totals["the coin"] += began(effect)
            break
        totals[found[1]] += max(0, began(effect) - found[0]["t"])
        effect = found[0]
    print("\ncritical path: " + ", ".join(f"{what} {seconds:.2f}" for what, seconds in sorted(totals.items(), key=lambda it: -it[1]) if seconds))
    if is_whole:
        print("\n".join(reversed(path)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("logs", type=Path, nargs="+")
    parser.add_argument("--slice-s", type=float, help="the time in one line of the table; by default a thirtieth")
    parser.add_argument("--path", action="store_true", help="list every step of the critical path")
    args = parser.parse_args()
    events = read(args.logs)
    end = min(it["t"] for it in events if it.get("phase") == "published")
    print_busy(events, end, args.slice_s or max(0.1, round(end / 30, 1)))
    # After the result, nodes download the whole record.
    print_jobs([it for it in events if it["t"] <= end])
    print_critical_path(events, args.path)


if __name__ == "__main__":
    main()
