"""717. Three nodes of five are restored at once. The organiser proposes again as soon as a sound server's `/readyz` calls the board lost.

The restored servers' public ports are not reachable yet, as while their certificates or proxies are set up. The control waits for them.
"""

import json
import subprocess

from rig import CONTROL, promise, until, within
from rig.stories import Suspect

LOST = ["n0", "n1", "n2"]


def nft(rules):
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def register():
    return json.loads((cluster.dir / "vote/manifest.json").read_text())["register"]


with Suspect() as cluster:
    cluster.new("vote", open="in 2h", cutoff="in 3h", more='approve_by = "in 1h"')
    cluster.approve(first := cluster.propose("vote"))
    until("the key", lambda: all(cluster.has_started("vote", name) for name in cluster.names))
    lost = register()
    cluster.wipe(LOST, first)
    cluster.edit("vote", "in 3h", "in 4h")
    for name in LOST:
        cluster.launch(name)
    for name in cluster.names if CONTROL else ["n3"]:
        until("the board's fate", lambda name=name: b"Waiting will not help" in cluster.ask(name, "/readyz")[1], every_s=0.01)
    if not CONTROL:
        nft("table inet cut { chain in { type filter hook input priority 0; tcp dport { 20002, 20005, 20008 } reject with tcp reset; }; }")
    said = cluster.show("propose", cwd="vote")
    if not CONTROL:
        nft("delete table inet cut")
    is_on_lost = cluster.round_of("vote") != first and register() == lost
    if is_on_lost:
        round = cluster.round_of("vote")
        for name in cluster.names:
            within(30, (cluster.dir / name / "rounds" / round / "manifest.json").exists)
            print(name, "approves:", cluster.run("approve", name, "--round", round, say="yes\n").code)
        cluster.show("propose", cwd="vote")
        print("Proposed once more, it is on a new register:", register() != lost)
    promise(not is_on_lost, f"`propose` sent the vote to the lost board, and ended with {said.code}")
