"""In a meeting, T + 1 servers lose their disks in turn. Each operator does what /readyz says, until every node is ready."""

import re

from rig import promise, until, within
from rig.life import Life

with Life() as cluster:
    series, _ = cluster.open_meeting("congress", members=3)
    for name in cluster.server_names[-2:]:
        cluster.lose_disk(name)
        cluster.await_series(name, series)

        def follow_advice(name=name):
            for id in re.findall(r"run `parmix approve --round (\w+)`", cluster.ask(name, "/readyz")[1].decode()):
                promise("FAIL" in cluster.run("preflight", name).out or id != series[:12], "preflight does not agree with /readyz")
                cluster.run("approve", name, "--round", id, say="yes\n")
            return all(cluster.get(other, "/readyz") for other in cluster.names)

        until("every node to be ready", follow_advice)
    round = cluster.call("congress", "Motion 1")
    has_opened = within(30, lambda: cluster.standing(cluster.register("congress"), round) == "open")
    promise(has_opened, "every node is ready, no two were ever down together, and the chair's vote never opens")
