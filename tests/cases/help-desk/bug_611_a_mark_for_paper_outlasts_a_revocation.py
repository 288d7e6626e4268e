"""A member holds a paper ballot. After an abort, the desk revokes them and adds them again.

They must not vote online in the rerun. The control leaves them on the roll.
"""

import json

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    aborted, links = cluster.open_round("vote", more=AT_ONCE + "paper_ballots = 4\n")
    cluster.ok("issuer", "paper", "7", cwd="vote")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "An outage.")
    cluster.await_retirement(aborted)
    if not CONTROL and cluster.run("issuer", "revoke", "7", cwd="vote").code == 0:
        added = cluster.run("issuer", "add", "7", "--json", cwd="vote")
        links["7"] = json.loads(added.out)["link"] if added.code == 0 else links["7"]

    cluster.approve(cluster.propose("vote"))
    cluster.cast("vote", [links["1"]])
    promise(cluster.vote("vote", links["7"]).code != 0, "a member who holds a paper ballot votes online too")
