"""A folder that knows of no proposal repeats one that waits for approvals, and then one of the bodies before a change."""

import json

from rig import promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    held, _ = cluster.hold("annual")
    register = json.loads((cluster.dir / "annual/manifest.json").read_text())["register"]
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    (cluster.dir / "autumn/vote.id").unlink()
    cluster.copy("autumn", "backup")
    cluster.approve(waiting := cluster.propose("autumn"), ["n0"])
    for name in cluster.names:
        until("the board to have its file", lambda name=name: b"The autumn vote" in cluster.get(name, f"/registers/{register[:16]}/v1/status"))
    said = cluster.run("propose", cwd="backup", say="no\n")
    promise(f"round {waiting[:12]} has the same title" in said.text, f"a proposal that waits is not named: {said}")

    cluster.ok("retire", "n0", "--round", waiting, "--remove", "--unfinished")
    cluster.await_retirement(held)
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.later("again", "annual", "federation-2", open="in 4h", cutoff="in 5h")
    cluster.edit("again", "The again vote", "Annual vote")
    said = cluster.run("propose", cwd="again", say="no\n")
    promise(f"round {held[:12]} has the same title" in said.text, f"a vote on the earlier register is not named: {said}")
