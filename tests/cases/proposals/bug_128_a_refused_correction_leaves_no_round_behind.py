"""After a change of federation with a server down, a round is corrected. The old bodies refuse one correction, which a new body stores."""

import json

from rig import promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    last_year, _ = cluster.open_round("last-year")
    taken = json.loads((cluster.dir / "federation/proposed" / last_year).read_text())["terms"]["keys"]["of_nodes"][0]
    for name in cluster.names:
        cluster.ok("retire", name, "--round", last_year, "--unfinished")
    for name in cluster.names[1:]:
        until(f"{name} to hear of n0's keys", lambda: (keys := json.loads(cluster.get(name, "/v1/box-keys"))[0]) and taken not in keys)
    for name in cluster.names:
        cluster.stop(name)
    cluster.names[4] = "new"
    cluster.make_node("new", 5, is_witness=True)
    federation = cluster.make_federation("second", cluster.names[:4], ["new"])
    running = cluster.names[1:]
    for name in cluster.names:
        cluster.join(name, "second", federation)
    for name in running:
        cluster.start(name)

    def propose(folder, *more):
        cluster.new(folder, open="in 1h", cutoff="in 2h", more='federation = "../second"')
        return cluster.run("propose", *more, cwd=folder, say="yes\n")

    for folder in "first", "other":
        promise(propose(folder).code == 0, "a proposal takes a key that the earlier federation has used")
    (first,) = [it.name for it in (cluster.dir / "first/proposed").iterdir() if json.loads(it.read_text())["terms"]["on"]]
    cluster.approve(first, running)
    for name in running:
        until(f"{name} to begin the round", lambda name=name: cluster.status(name, "first"))

    # With no word of n0 from its peers, the organiser has only what it once noted.
    for name in running:
        cluster.stop(name)
    noted = json.loads((cluster.dir / "second/box-keys.json").read_text())
    (cluster.dir / "second/box-keys.json").write_text(json.dumps([[taken], *noted[1:]]))
    assert propose("refused", "--replaces", first).code == 4
    for name in running:
        cluster.start(name)
    said = cluster.run("propose", cwd="refused")
    assert said.code == 4 and said.out.count("same one-time key") == 3 and "has it" in said.out, said

    said = propose("right", "--replaces", first)
    assert said.code == 0, said
    cluster.approve(said.out.split("Proposed round ")[1][:64], running)
    kept = [name for name in running if not (cluster.dir / name / "rounds" / first / "removed").exists()]
    promise(not kept, "a replaced round stays on the nodes that refused a correction between")
