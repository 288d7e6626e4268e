"""Two leavers stop their nodes too early, so the roll cannot pass. The bodies call the change off, and the leavers return.

Each body stops its node, removes the round and joins the old federation. In the control the node runs for 7 s after the removal.
"""

import json
import time

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

STAYING = ["n0", "n1", "n2"]

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.make_node("n5", 5)
    cluster.make_node("n6", 6, is_witness=True)
    federation = cluster.make_federation("federation-2", STAYING + ["n5"], ["n6"])
    for name in STAYING + ["n5", "n6"]:
        cluster.rejoin(name, "federation-2", federation)
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 2h")
    round = cluster.propose("autumn")
    old = json.loads((cluster.dir / "annual/manifest.json").read_text())["register"]
    cluster.stop("n3")
    cluster.stop("n4")
    cluster.approve(round, list(cluster.running))
    until("those that stay to sign", lambda: "have signed: n3, n4 can" in cluster.run("propose", cwd="autumn").text)

    cluster.stop("n5")
    cluster.stop("n6")
    if not CONTROL:
        cluster.stop_all()
    for name in STAYING:
        cluster.ok("retire", name, "--round", round, "--remove", "--unfinished")
    time.sleep(7)
    for name in STAYING:
        cluster.rejoin(name, "federation", cluster.ids["federation"])
    cluster.start("n3")
    cluster.start("n4")

    def board():
        return json.loads(cluster.get("n0", f"/registers/{old[:16]}/v1/status") or "{}")

    until("the old board to run", lambda: board().get("caught_up"))
    promise(not within(15, lambda: board().get("successor")), "the roll has passed, after every body had called the change off")

    # Those that have signed back the old register no more, so the old bodies need a new one.
    cluster.edit("autumn", "federation-2", "federation")
    cluster.approve(cluster.propose("autumn"))
    promise(within(60, lambda: cluster.has_started("autumn")), "the old bodies cannot hold the vote")
    cluster.skip(4400)
    cluster.await_opening("autumn")
    promise(cluster.counts("autumn", links["1"]), "the codes are lost")
