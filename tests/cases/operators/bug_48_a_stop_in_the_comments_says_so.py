"""The board stops for good, and a majority gives up. Stand-ins repeat the nodes' statuses, with the answers published."""

import subprocess

from rig import promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.new("vote", more='comment_bytes = 140\ncomments = "apart"')
    round = cluster.propose("vote")
    left, late = cluster.names[:3], cluster.names[2]
    # One of those that are left has not begun the round when the board stops.
    cluster.approve(round, [late])
    cluster.stop(late)
    cluster.approve(round, list(cluster.running))
    cluster.invite("vote")
    for name in cluster.names[3:]:
        cluster.stop(name)
    cluster.start(late)
    for name in left:
        cluster.ok("give-up", name, "--round", round, "--reason", "Two machines burnt.")

    def standstill(name):
        status = cluster.status(name, "vote")
        return status.get("stalled") and len(status["gave_up"]) == len(left) and status

    # Real nodes would publish the comments before they could be stopped.
    statuses = {name: until(f"{name} to stand still", lambda: standstill(name)) for name in left}
    for name, status in statuses.items():
        stuck = status | {"phase": "answers-published"}
        cluster.lie(name, lambda path, stuck=stuck: stuck if path.endswith(("/status", "/overview")) else None)

    for command in (["finish"], ["status", "--watch"]):
        try:
            said = cluster.run(*command, cwd="vote", timeout=120)
        except subprocess.TimeoutExpired:
            said = None
        promise(said, f"`{command[0]}` waits for the comments for ever")
        assert said.code == 4 and "The comments are given up" in said.text and "result stands" in said.text, said
    cluster.ok("status", "--until", "answers-published", cwd="vote")
