"""core-6. Server n0 is down from before a later vote is proposed until after its end. The vote takes one of its one-time keys.

The bodies then change, and n0 stays: it runs `join` and starts. In the control it runs for a while before the change.
"""

import json

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    def retired(round, names):
        return until("the retirement", lambda: all((cluster.dir / it / "rounds" / round / "key-retired").exists() for it in names))
    round, links = cluster.open_round("annual", members=3)
    register = cluster.register("annual")
    cluster.cast("annual", links.values())
    cluster.close("annual")
    retired(round, cluster.names)
    cluster.stop("n0")

    cluster.later("autumn", "annual", open="in 1h", cutoff="in 2h")
    cluster.approve(round := cluster.propose("autumn"), cluster.names[1:])
    cluster.await_standing(register, round, "open")
    cluster.cast("autumn", links.values())
    cluster.close("autumn", 7300)
    retired(round, cluster.names[1:])
    key = json.loads((cluster.dir / "autumn/manifest.json").read_text())["servers"][0]["box_key"]
    secret = next((cluster.dir / "n0/secrets/box-keys").glob(f"*-{key}")).read_bytes()

    def copies():
        try:
            return [str(it.relative_to(cluster.dir)) for it in (cluster.dir / "n0").rglob("*") if it.is_file() and secret in it.read_bytes()]
        except FileNotFoundError:
            return copies()

    if CONTROL:
        cluster.start("n0")
        within(30, lambda: not copies())
        retired(round, ["n0"])
    cluster.make_node("n5", 5)
    names = ["n1", "n2", "n5", "n4", "n0"]
    federation = cluster.make_federation("federation-2", ["n0", "n1", "n2", "n5"], ["n4"])
    for name in names:
        if name in cluster.running:
            cluster.stop(name)
        cluster.join(name, "federation-2", federation)
        cluster.start(name)
    retired(round, ["n0"])
    is_gone = within(30, lambda: not copies())
    print(cluster.run("rounds", "n0"), copies(), sep="\n")
    print("n0 offers that key for a new round:", key in json.dumps(json.loads(cluster.get("n0", "/v1/box-keys"))[0]))
    promise(is_gone, "n0 shows the round as retired, and still holds its secret")
