"""Three of nine servers are silent. Members run `parmix submit` in a blackout of 200 ms, which ends 400 ms before the close."""

import json
import subprocess
import tempfile
import time
from pathlib import Path

from rig import promise, until
from rig.cluster import FIRST_PORT, Cluster

MEMBERS = 12


def ports(numbers):
    return "tcp dport { " + ", ".join(str(FIRST_PORT + 3 * number + 2) for number in numbers) + " }"


def nft(script):
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


def wait_until(moment):
    time.sleep(max(0, moment - time.time()))


def lost(cluster, folder, silent, is_extended=False, by_url=False, spared=None):
    """How many members have no receipt. The blackout does not reach the port of a `spared` server."""
    more = 'latest_cutoff = "in 2h"'
    round, links = cluster.open_round(folder, members=MEMBERS, cutoff="in 40s", more=more)
    times = json.loads((cluster.dir / folder / "manifest.json").read_text())["times"]
    cutoff, closing = times["cutoff_ms"] / 1000, (times["cutoff_ms"] - times["close_ms"]) / 1000
    if is_extended:
        cutoff = int(cutoff) + 10
        for name in cluster.names[: cluster.servers]:
            cluster.run("extend", name, "--round", round, "--until", time.strftime("%F %T[UTC]", time.gmtime(cutoff)), say="yes\n")
        until("the extension", lambda: cluster.status("n0", folder).get("cutoff_ms") == cutoff * 1000)
    close = cutoff - closing
    assert time.time() < close - 2, "the set-up took too long"

    # Each command waits for its link, so that all begin at one moment.
    source = ["--url", cluster.urls["n8"]] if by_url else ["--manifest", "manifest.json"]
    runs = []
    for _ in links:
        receipt = Path(tempfile.mkdtemp()) / "receipt.bin"
        command = [cluster.parmix, "submit", "-", "--answer", "Yes", "--receipt", receipt, *source]
        runs.append(subprocess.Popen(command, cwd=cluster.dir / folder, text=True, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    nft(f"""table inet cut {{
        chain silent {{ type filter hook input priority 0; {ports(silent)} drop; }}
        chain blackout {{ type filter hook input priority 0; }}
    }}""")
    if spared:
        nft(f"add rule inet cut blackout {ports(spared)} accept; add rule inet cut blackout {ports(spared).replace('dport', 'sport')} accept")
    wait_until(close - 0.6)
    nft("add rule inet cut blackout drop")
    for run, link in zip(runs, links.values()):
        run.stdin.write(link + "\n")
        run.stdin.close()
    wait_until(close - 0.4)
    nft("flush chain inet cut blackout")
    codes = [run.wait() for run in runs]
    nft("delete table inet cut")
    print(f"{folder}: {sum(map(bool, codes))} of {MEMBERS} lost", codes)
    return sum(map(bool, codes))


with Cluster(9, 2, 3) as cluster:
    losses = [
        lost(cluster, "clocks", silent=[0, 1, 2], is_extended=True),
        lost(cluster, "key", silent=[4, 5, 6]),
        lost(cluster, "ballot", silent=[5, 6, 7], spared=[0]),
        lost(cluster, "manifest", silent=[0, 1, 2], by_url=True),
    ]
    promise(not any(losses), "a timely ballot has no receipt")
