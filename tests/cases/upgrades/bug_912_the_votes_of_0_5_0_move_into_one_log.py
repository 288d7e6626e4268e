"""The nodes of 0.5.0 have a file for each view. They are upgraded one at a time, so that peers who hold a
node's last vote would notice if its journal had lost that."""

from rig import program, promise, until
from rig.operator import From05


def files_of_votes(cluster: From05, name: str) -> set[str]:
    return {path.name for path in cluster.dir.glob(f"{name}/registers/*/journal/board/votes/*")}


with From05() as cluster:
    first, links = cluster.open_round("spring")
    cluster.cast("spring", [links["1"]])
    cluster.close("spring")
    cluster.await_retirement(first)
    assert all(files_of_votes(cluster, name) - {"log"} for name in cluster.names), "the old release left no votes"

    cluster.parmix = str(program("parmix"))
    for name in cluster.names:
        cluster.stop(name)
        cluster.start(name)
        until(f"{name} to be ready", lambda name=name: cluster.get(name, "/readyz") is not None)
    cluster.later("autumn", "spring", open="in 2h", cutoff="in 4h")
    cluster.approve(cluster.propose("autumn"))
    until("a log on every node", lambda: all(files_of_votes(cluster, it) == {"log"} for it in cluster.names))
    for name in cluster.names:
        promise("journal" not in cluster.log(name), f"{name} doubts its journal: {cluster.log(name)}")
