"""After a change of bodies, a server offers two keys that it had in the old federation, so that a successor is founded on one.
It then behaves. A first vote on a new list meets the same. The organiser changes a time, as the guide says."""

import json

from rig import promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    for folder in "spare", "other":
        cluster.new(folder, open="in 70m", cutoff="in 5h")
        round = cluster.propose(folder)
        for name in cluster.names:
            until("the proposal", (cluster.dir / name / "rounds" / round / "manifest.json").exists)
            cluster.ok("retire", name, "--round", round, "--remove")
    used = [json.loads(note.read_text())["terms"]["keys"]["of_nodes"][2] for note in (cluster.dir / "federation/proposed").iterdir()]
    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    offers = json.loads(cluster.get("n2", "/v1/box-keys"))
    own = offers[2]
    cluster.lie("n2", lambda path: offers if path == "/v1/box-keys" else None)
    cluster.later("successor", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    cluster.new("first", open="in 70m", cutoff="in 5h", more='approve_by = "in 65m"\nfederation = "../federation-2"')
    for folder in "successor", "first":
        offers[2] = used
        said = cluster.run("propose", cwd=folder, say="yes\n")
        assert said.code != 0 and "one-time key" in said.text, said
        offers[2] = own
        cluster.edit(folder, "in 70m", "in 71m")
        said = cluster.run("propose", cwd=folder, say="yes\n")
        promise(said.code == 0 and "the same one-time key" not in said.text, f"the {folder} is refused for good: {said.text[-600:]}")
