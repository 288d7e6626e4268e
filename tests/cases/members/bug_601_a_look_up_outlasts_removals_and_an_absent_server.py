"""Two of four servers remove a retired round, and one that keeps it is down. The desk looks a member up."""

from rig import promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    round, _ = cluster.hold("annual")
    cluster.await_retirement(round)
    cluster.stop("n3")
    for name in "n1", "n2":
        cluster.ok("retire", name, "--round", round, "--remove")
        until("the round to go", lambda name=name: not cluster.status(name, "annual"))
    said = cluster.run("issuer", "look-up", "7", "--patience", 10, cwd="annual")
    promise(said.code == 0 and "7 is on the roll" in said.out, f"the desk can look nobody up: {said}")
