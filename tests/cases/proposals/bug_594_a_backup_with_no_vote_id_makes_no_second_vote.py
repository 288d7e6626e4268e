"""A later vote's folder has no vote.id, as 0.4.0 made them. It is put back from a backup of before its proposal."""

from rig import promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.open_round("annual")
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    (cluster.dir / "autumn/vote.id").unlink()
    cluster.copy("autumn", "backup")
    cluster.approve(round := cluster.propose("autumn"))
    for name in cluster.names:
        until("the vote to start", lambda name=name: cluster.get(name, cluster.path("autumn") + "/v1/key"))

    said = cluster.run("propose", cwd="backup", say="no\n")
    promise(said.code == 1 and f"--replaces {round}" in said.err, f"the same vote can be proposed a second time: {said}")
    cluster.edit("backup", "in 3h", "in 5h")
    cluster.edit("backup", "in 2h", "in 4h")
    promise("A SECOND VOTE" in cluster.run("propose", cwd="backup", say="no\n").text, "a postponed copy gets no warning")
    promise(f"This replaces round {round[:12]}" in cluster.ok("propose", "--replaces", round, cwd="backup", say="yes\n").text, "the remedy fails")
