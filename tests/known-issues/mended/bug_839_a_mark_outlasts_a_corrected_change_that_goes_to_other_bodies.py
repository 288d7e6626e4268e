"""A member holds a paper ballot. The vote is aborted, and proposed again with other bodies. A slip in it is corrected.
The newcomer then drops out before anybody approves, so the vote is proposed to a third federation.

The member must not vote online too. In the control there is no correction.
"""

import json
import re

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", more=AT_ONCE + "paper_ballots = 4\n")
    cluster.approve(aborted := cluster.propose("autumn"))
    until("the mark", lambda: cluster.run("issuer", "paper", "7", "--manifest", "../autumn/manifest.json", cwd="annual").code == 0)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.edit("autumn", "../federation", "../federation-2")

    def propose():
        said, round = cluster.ok("propose", cwd="autumn", say="yes\nyes\n"), cluster.round_of("autumn")
        manifest = json.loads((cluster.dir / "autumn/manifest.json").read_text())
        print(f"{round:.8} follows {manifest.get('follows')!s:.8} on {manifest['register']:.8}", re.findall(r".*(?:Type yes|paper).*", said.text))
        return round

    print(f"{aborted:.8} has the mark")
    propose()
    if not CONTROL:
        cluster.edit("autumn", "the agreement", "the new agreement")
        propose()
    cluster.stop("n5")
    cluster.make_node("n6", 6)
    names = ["n0", "n1", "n2", "n6", "n4"]
    federation = cluster.make_federation("federation-3", names[:4], names[4:])
    for name in names:
        cluster.rejoin(name, "federation-3", federation)
    cluster.await_readiness(names)
    cluster.edit("autumn", "../federation-2", "../federation-3")
    cluster.approve(rerun := propose(), names)
    until("the rerun to start", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("autumn", links["1"], "--round", rerun).code == 0)
    print(said := cluster.vote("autumn", links["7"], "--round", rerun))
    promise(said.code != 0, "a member who holds a paper ballot votes online too")
