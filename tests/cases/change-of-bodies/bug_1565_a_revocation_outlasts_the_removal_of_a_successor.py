"""P84, P47, P48: every change stays in force, and a stale copy of the desk founds no successor unnoticed.

The desk revokes a member on the line's second register. Its bodies later remove that register. A copy of the desk from before the revocation then
proposes a new vote to new bodies. No node is restored. In the control the bodies remove nothing.
"""

import json

from rig import CONTROL, promise, until, within
from rig.stories import Suspect, warnings

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    second = cluster.change_bodies("spring", "annual", open="in 70m", cutoff="in 2h")
    cluster.stop("n3")
    old, register = list(cluster.running), json.loads((cluster.dir / "spring/manifest.json").read_text())["register"]
    cluster.copy("annual", "backup")
    cluster.desk("annual", "revoke", "7")
    cluster.skip(4400)
    cluster.await_opening("spring")
    assert cluster.counts("spring", links["1"]) and not cluster.counts("spring", links["7"])
    cluster.close("spring", 7400)
    cluster.await_retirement(second)
    for name in [] if CONTROL else old:
        cluster.ok("retire", name, "--round", second, "--remove")
        cluster.ok("retire", name, "--round", register, "--remove", "--unfinished")
        until("the board to go", lambda name=name: not (cluster.dir / name / "registers" / register / "data").exists())

    new = cluster.new_bodies("federation-3", 6)
    cluster.later("autumn", "backup", "federation-3", open="in 3h", cutoff="in 4h")
    said = cluster.run("propose", cwd="autumn", say="yes\n")
    print("propose:", said.code, warnings(said), said.err[-300:])
    if said.code == 0:
        cluster.approve(cluster.round_of("autumn"), new)
        print("hand-over:", [cluster.hand_over(name, "backup").code for name in old])
        if within(180, lambda: cluster.has_started("autumn", new[0])):
            cluster.skip(3 * 3600 + 400)
            cluster.await_vote("autumn", new)
            counts = cluster.counts("autumn", links["7"])
            in_charge = cluster.run("issuer", "reissue", "8", cwd="backup", say="yes\n").code == 0
            warned = any("help desk" in line for line in warnings(said))
            promise(not counts, f"a revoked code got a receipt. `propose` warned of the desk: {warned}. The stale desk is in charge: {in_charge}")
