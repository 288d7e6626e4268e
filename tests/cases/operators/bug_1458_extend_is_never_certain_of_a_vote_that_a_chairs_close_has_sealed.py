"""P20 (owed under any crashes, cuts and lost disks): `extend` tells the truth. "Certain" (exit code 0) holds for good, and "too late" means sealed.

Three servers are down while the chair closes a vote, and the board is sealed. A fourth then loses its `data`, and gets an older copy back (P28). The four
start, and cannot reach their peers yet. A majority runs `extend` for ten more minutes. In the control the four can reach their peers.
"""

import json
import shutil
import subprocess
import time

from rig import CONTROL, promise, until
from rig.cluster import FIRST_PORT
from rig.life import Life, utc

DOWN, FOURTH = ["n5", "n6", "n7"], "n8"

with Life(9, 2, 3) as cluster:
    more = 'approve_by = "in 0s"\nauto_extend = "5m"\nchair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"'
    round, links = cluster.open_round("agm", cutoff="in 4h", more=more)
    *early, last = links.values()
    cluster.cast("agm", early)
    data = cluster.dir / FOURTH / "registers" / cluster.register("agm") / "data"
    cluster.stop(FOURTH)
    shutil.copytree(data, cluster.dir / "older")
    cluster.start(FOURTH)
    time.sleep(max(6, json.loads((cluster.dir / "agm/manifest.json").read_text())["chair"]["from_ms"] / 1000 - time.time()))
    for name in DOWN:
        cluster.stop(name)
    print(cluster.ok("chair", "close", cwd="agm/chair").out.splitlines()[0])
    until("the seal", lambda: all(cluster.status(name, "agm")["phase"] != "intake" for name in cluster.running), every_s=0.05)
    cluster.stop(FOURTH)
    shutil.rmtree(data)
    shutil.copytree(cluster.dir / "older", data)
    if not CONTROL:
        # Only new connections between nodes fail, so the other seven keep theirs.
        ports = ", ".join(str(FIRST_PORT + 3 * number + offset) for number in range(11) for offset in (0, 1))
        rule = f"table ip o {{ chain in {{ type filter hook input priority 0; tcp dport {{ {ports} }} tcp flags syn drop; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=rule, text=True, check=True)
    for name in [*DOWN, FOURTH]:
        cluster.start_port(name)
    time.sleep(5)
    print({name: cluster.status(name, "agm").get("phase") for name in cluster.names})
    until_ms = 1000 * int(time.time() + 600)
    for name in cluster.names[:5]:
        said = cluster.run("extend", name, "--round", round, "--until", utc(until_ms))
    print(said)
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    late = cluster.vote("agm", last)
    assert late.code == 3, late
    promise(said.code != 0, f"`extend` called a cutoff in ten minutes certain, after the seal. A member who votes at once is told: {late.text.strip()}")
