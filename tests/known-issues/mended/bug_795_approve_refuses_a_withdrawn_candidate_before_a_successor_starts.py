"""Ann withdraws, and the vote is aborted and proposed again with other bodies. A correction that has her again is made while
every node is down, so that `propose` cannot ask the old board. In the control the correction only changes the title."""

import json

from rig import CONTROL, promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    names = cluster.rerun_without_ann()
    cluster.stop_all()
    cluster.edit("autumn", *(("The autumn vote", "The late vote") if CONTROL else ('"Bo", ', '"Ann", "Bo", ')))
    first = cluster.round_of("autumn")
    cluster.run("propose", cwd="autumn", say="yes\nyes\n")
    assert (correction := cluster.round_of("autumn")) != first
    for name in names:
        cluster.start(name)
    old = json.loads((cluster.dir / "annual/manifest.json").read_text())["register"]
    status = f"/registers/{old[:16]}/v1/status"
    until("the old board", lambda: all(json.loads(cluster.get(it, status) or "{}").get("caught_up") for it in ("n0", "n1", "n2")))
    assert cluster.propose("autumn") == correction
    said = cluster.run("approve", "n0", "--round", correction, say="yes\n")
    is_refused = said.code == 1 and "withdr" in said.err and "nothing was approved" in said.err
    promise(said.code == 0 if CONTROL else is_refused, f"`approve` misjudges the ballot: {said.err}")
