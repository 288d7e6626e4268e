#!/usr/bin/env python3
"""Runs one prepared node on its own machine, and prints what it uses as a line of CSV every two seconds.

    bench/node.py target/release/parmix run/nodes/4 --log node.log > usage.csv

`s` counts from the manifest's cutoff, and `up_s` from this start. There is a line as soon as the node has caught up,
so starting it again measures a restart. Traffic is the whole machine's. Stopping the script stops the node.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
import urllib.request
from contextlib import suppress
from pathlib import Path
from typing import Any

COLUMNS = "s,up_s,phase,caught_up,inputs,cpu_s,rss_mib,peak_mib,disk_mb,files,read_mb,written_mb,received_mb,sent_mb"
INTERVAL_S = 2.0
STARTING_INTERVAL_S = 0.2
MB = 1_000_000


def status(url: str) -> dict[str, Any]:
    try:
        with urllib.request.urlopen(f"{url}/v1/status", timeout=INTERVAL_S) as answer:
            return dict(json.load(answer))
    except OSError:
        return {}


def counters(path: Path) -> dict[str, int]:
    rows = (line.split() for line in path.read_text().splitlines())
    return {row[0].rstrip(":"): int(row[1]) for row in rows if len(row) > 1 and row[1].isdigit()}


def disk(folder: Path) -> list[int]:
    """Megabytes and files. A file with several names counts once."""
    blocks = {}
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                stat = os.lstat(os.path.join(parent, name))
                blocks[stat.st_ino] = stat.st_blocks
    return [sum(blocks.values()) * 512 // MB, len(blocks)]


def traffic() -> list[int]:
    """Megabytes in and out on the busiest interface, since a tunnel's bytes pass through two."""
    interfaces = [it for it in Path("/sys/class/net").glob("*/statistics") if it.parent.name != "lo"]
    return [max((int((it / name).read_text()) for it in interfaces), default=0) // MB for name in ("rx_bytes", "tx_bytes")]


def usage(pid: int, folder: Path) -> list[float]:
    proc = Path(f"/proc/{pid}")
    memory, io = counters(proc / "status"), counters(proc / "io")
    user, system = (proc / "stat").read_text().rpartition(")")[2].split()[11:13]
    return [
        (int(user) + int(system)) / os.sysconf("SC_CLK_TCK"),
        *(memory.get(name, 0) >> 10 for name in ("VmRSS", "VmHWM")),
        *disk(folder),
        *(io[name] // MB for name in ("read_bytes", "write_bytes")),
        *traffic(),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("parmix", type=Path)
    parser.add_argument("folder", type=Path, help="DIR/nodes/N, as `rehearse --prepare` made it")
    parser.add_argument("--log", type=Path, required=True, help="where to add the node's log and events")
    args = parser.parse_args()
    manifest = json.loads((args.folder.resolve().parents[1] / "manifest.json").read_text())
    url = (manifest["servers"] + manifest.get("witnesses", []))[int(args.folder.name)]["url"]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
    print(COLUMNS, flush=True)
    with args.log.open("a") as log:
        started_s, printed_s, has_caught_up = time.time(), 0.0, False
        node = subprocess.Popen([args.parmix, "serve", args.folder, "--events"], stdout=log, stderr=log)
    try:
        while node.poll() is None:
            said, now_s = status(url), time.time()
            is_news = bool(said.get("caught_up")) and not has_caught_up
            has_caught_up |= is_news
            if is_news or now_s - printed_s >= INTERVAL_S:
                printed_s = now_s
                times = [round(now_s - since_s, 1) for since_s in (manifest["times"]["cutoff_ms"] / 1000, started_s)]
                words = [said.get(name, "") for name in ("phase", "caught_up", "inputs")]
                print(*times, *words, *usage(node.pid, args.folder), sep=",", flush=True)
            time.sleep(INTERVAL_S if has_caught_up else STARTING_INTERVAL_S)
    finally:
        node.kill()
    sys.exit(f"the node ended with {node.returncode}; see {args.log}")


if __name__ == "__main__":
    main()
