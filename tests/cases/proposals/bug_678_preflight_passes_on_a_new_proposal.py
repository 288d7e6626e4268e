"""A healthy server runs `preflight` when a round has just been proposed. The control approves the round first."""

import json

from rig import CONTROL, promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    cluster.new("vote", open="in 30m")
    round = cluster.propose("vote")
    until("n0 to hold the round's secret", cluster.secret("n0", round).exists)
    if CONTROL:
        cluster.approve(round)
    lines = [json.loads(line) for line in cluster.run("preflight", "n0", "--json").out.splitlines()]
    secrets = [line for line in lines if line["check"] == "secrets"]
    assert secrets, lines
    promise(all(line["grade"] != "fail" for line in secrets), f"`preflight` fails a node that holds its secret: {secrets}")
