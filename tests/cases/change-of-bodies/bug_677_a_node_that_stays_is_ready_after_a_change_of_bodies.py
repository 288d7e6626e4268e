"""Two of five bodies are replaced, and stop their nodes once the new vote runs. Those that stay must be ready.

The control leaves the two running.
"""

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    names = cluster.replace_two_servers()
    cluster.later("autumn", "annual", "federation-2", open="in 70m", cutoff="in 5h")
    second = cluster.propose("autumn")
    cluster.approve(second, names)
    cluster.ok("hand-over", "n2", "--to", "annual/successor.json", say="yes\n")
    until("the successor to start", lambda: cluster.get("n5", cluster.path("autumn") + "/v1/key"))
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("autumn", links["1"], "--round", second).code == 0)

    if not CONTROL:
        cluster.stop("n2")
        cluster.stop("n3")
    within(15, lambda: not cluster.get("n0", "/readyz"))
    until("a new node to be ready", lambda: cluster.get("n5", "/readyz"))
    is_ready = within(30, lambda: cluster.get("n0", "/readyz"))
    print(*(line for line in cluster.get("n0", "/metrics").decode().splitlines() if line.startswith("parmix_register_")), sep="\n")
    promise(is_ready, f"a node that stays is not ready: {cluster.ask('n0', '/readyz')}")
