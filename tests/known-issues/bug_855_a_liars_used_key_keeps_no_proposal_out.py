"""After a change of bodies, a server offers only the one-time key that it had in the last vote. In the control it offers new ones."""

import json

from rig import CONTROL, promise
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    used = json.loads((cluster.dir / "federation/proposed" / first).read_text())["terms"]["keys"]["of_nodes"][2]
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    offers = json.loads(cluster.get("n2", "/v1/box-keys"))
    if not CONTROL:
        offers[2] = [used]
    cluster.lie("n2", lambda path: offers if path == "/v1/box-keys" else None)
    cluster.new("autumn", open="in 70m", cutoff="in 5h", more='federation = "../federation-2"')
    said = cluster.run("propose", cwd="autumn", say="yes\n")
    assert said.code == 0 or "one-time key" in said.text, said
    promise(said.code == 0, f"one server has the proposal refused: {said.text[-600:]}")
