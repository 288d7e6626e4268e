"""operator.md, "Move a node to another machine". Between two votes n0 moves, and its board and its blobs get new addresses.
It must be ready with no restore, serve the first record, and take part in a vote that cannot do without it."""

import re
import subprocess

from rig import promise, until, within
from rig.cluster import edit
from rig.operator import Bodies

NEW_HOST = "127.0.0.77"

with Bodies() as cluster:
    first, links = cluster.hold("spring")
    cluster.await_retirement(first)
    result = cluster.get("n0", cluster.path("spring") + "/v1/result")

    cluster.stop("n0")
    (cluster.dir / "n0").rename(cluster.dir / "old-machine")
    subprocess.run(["cp", "-a", "old-machine", "n0"], cwd=cluster.dir, check=True)
    settings, moved = cluster.dir / "n0/node.toml", ""
    for port, address in re.findall(r'^(board|blobs) = "(.*)"', settings.read_text(), re.M):
        new = f"{NEW_HOST}:{address.rsplit(':', 1)[1]}"
        edit(settings, f'"{address}"', f'"{new}"')
        moved += f'{port} = "{new}"\n'
    for name in cluster.names[1:]:
        cluster.stop(name)
        with open(cluster.dir / name / "node.toml", "a") as file:
            file.write(f"\n[peers.0]\n{moved}")
        cluster.start(name)
    cluster.start("n0")

    promise(within(60, lambda: cluster.get("n0", "/readyz")), f"the moved node is not ready: {cluster.ask('n0', '/readyz')}")
    promise(until("the record", lambda: cluster.get("n0", cluster.path("spring") + "/v1/result")) == result, "it has another result")
    for name in "n0", "n1":
        # The nodes' clocks are an hour ahead of the command's, so other lines may fail.
        lines = cluster.run("preflight", name).text.splitlines()
        print(*lines, sep="\n")
        failed = [line for line in lines if re.match(r"\s*(FAIL|WARN)\s+(peer|port|node)", line, re.I)]
        promise(not failed, f"preflight on {name} does not know of the move: {failed}")

    cluster.later("autumn", "spring", open="in 2h", cutoff="in 3h", more="")
    cluster.approve(cluster.propose("autumn"))
    until("the key", lambda: all(cluster.has_started("autumn", name) for name in cluster.names))
    cluster.stop("n3")
    cluster.skip(2.1 * 3600)
    until("a ballot", lambda: cluster.vote("autumn", links["1"], "--round", cluster.round_of("autumn")).code == 0)
    cluster.close("autumn", 3.1 * 3600)
