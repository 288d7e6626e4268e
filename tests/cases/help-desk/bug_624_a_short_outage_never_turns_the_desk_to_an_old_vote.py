"""A later vote is open. The nodes restart just as a desk looks one member up, and marks another for paper.

An answer that is given as certain must be about the open vote. In the control the nodes are back first.
"""

import json
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"

with Bodies() as cluster, ThreadPoolExecutor() as pool:

    def start_all():
        for name in cluster.names:
            cluster.start(name)
        cluster.await_opening("autumn")
        cluster.await_readiness()

    _, links = cluster.hold("annual", more=PAPER)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.approve(cluster.propose("autumn"))
    cluster.skip(4400)
    cluster.await_opening("autumn")
    cluster.cast("autumn", [links["7"]])

    cluster.stop_all()
    if CONTROL:
        start_all()
    asked = [pool.submit(cluster.run, "issuer", *args, "--json", cwd="annual") for args in (["look-up", "7"], ["paper", "8"])]
    if not CONTROL:
        time.sleep(2)
        start_all()

    looked_up, marked = (it.result() for it in asked)
    print(looked_up, marked, sep="\n")
    promise(looked_up.code == 4 or json.loads(looked_up.out)["state"] == "voted", "the desk says that a member who has voted did not")
    promise(marked.code != 3, "the desk refuses a paper ballot, and says that the open vote has closed")
