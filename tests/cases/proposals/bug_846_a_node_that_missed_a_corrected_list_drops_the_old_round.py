"""A server is down while the list of an approved vote is corrected, which founds a new register. The other bodies remove the
abandoned register. The server comes back, and approves the correction. In the control they keep that register."""

import json

from rig import CONTROL, promises, until, within
from rig.life import Life

with Life() as cluster:
    cluster.new("vote", open="in 1h", cutoff="in 2h")
    cluster.approve(first := cluster.propose("vote"))
    old, register = cluster.path("vote"), cluster.register("vote")
    until("the key", lambda: all(cluster.get(name, old + "/v1/key") for name in cluster.names))
    cluster.stop("n3")
    with open(cluster.dir / "vote/members.csv", "a") as file:
        file.write("11,Member 11\n")
    cluster.approve(new := cluster.propose("vote"), list(cluster.running))
    cluster.await_standing(cluster.register("vote"), new, "approved")
    if not CONTROL:
        for name in cluster.running:
            cluster.ok("retire", name, "--round", register, "--remove", "--unfinished")
        until("the register to stop", lambda: not any(cluster.board(register, name) for name in cluster.running))
    cluster.start("n3")
    cluster.await_proposal("n3", new)
    print(cluster.ok("approve", "n3", "--round", new, say="yes\n").out.split("Approved")[-1][:200])
    within(45, lambda: False)
    listed = [it["round"] for it in json.loads(cluster.get("n3", "/v1/rounds"))]
    status, ready = json.loads(cluster.get("n3", old + "/v1/status") or "{}"), cluster.ask("n3", "/readyz")
    if ready[0] != 200:
        print(cluster.run("retire", "n3", "--round", register, "--remove", "--unfinished"))
        print("then:", within(20, lambda: cluster.get("n3", "/readyz")))
    promises(
        (first not in listed, "the node lists the replaced round"),
        (status.get("standing") != "approved", f"it calls it {status.get('phase')} and approved"),
        (ready[0] == 200, f"the replaced round makes the node unready: {ready}"),
    )
