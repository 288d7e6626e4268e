"""A server is down from before one vote's proposal until after the next, and the bodies change in between."""

import json

from rig import promise, until
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:

    def await_keys(names):
        for name in names:
            until(f"{name} to know the keys of n2", lambda name=name: json.loads(cluster.get(name, "/v1/box-keys") or "[[],[],[]]")[2])

    await_keys(cluster.names)
    cluster.stop("n2")
    cluster.new("annual", more=AT_ONCE)
    cluster.approve(first := cluster.propose("annual"), list(cluster.running))
    cluster.cast("annual", list(cluster.invite("annual").values())[:3])
    cluster.close("annual")
    cluster.await_retirement(first)
    federation, names = cluster.second_federation()
    names.remove("n2")
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    await_keys(["n0", "n1", "n4"])
    cluster.new("autumn", open="in 70m", cutoff="in 5h", more='federation = "../federation-2"')
    said = cluster.run("propose", cwd="autumn", say="yes\n")
    promise(said.code == 0, f"the nodes refuse the proposal: {said.text[-600:]}")
    terms = json.loads((cluster.dir / "federation-2/proposed" / cluster.round_of("autumn")).read_text())["terms"]
    promise(terms["keys"]["of_nodes"][2], "the absent server is left without a key")
