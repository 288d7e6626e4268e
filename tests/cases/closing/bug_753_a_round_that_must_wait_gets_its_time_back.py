"""A chair's vote is open for five minutes when the bodies approve a short vote of the organiser's. Then they extend the chair's."""

import json
import time

from rig import promise, within
from rig.life import Life, utc

with Life() as cluster:
    cluster.open_meeting("congress")
    motion = cluster.call("congress", "Motion 1")
    cluster.await_standing(cluster.register("congress"), motion, "open")
    cutoff_ms = json.loads(cluster.get("n1", f"/v1/manifest?round={motion}"))["times"]["cutoff_ms"]
    cluster.later("election", "congress", cutoff="in 45s", more='auto_extend = "30m"')
    cluster.approve(round := cluster.propose("election"))
    # The chair may close at any time, so the election's cutoff keeps its window ahead of the clock, less a step of 5 s.
    time.sleep(max(0, cluster.times("election")["cutoff_ms"] / 1000 + 5 - time.time()))
    has_moved = within(20, lambda: cluster.status("n1", "election").get("cutoff_ms", 0) >= 1000 * time.time() + 40_000)
    promise(has_moved, "a vote that every body approved will end without ever opening")

    for name in cluster.server_names:
        said = cluster.run("extend", name, "--round", motion, "--until", utc(cutoff_ms + 3_000_000))
    assert said.code == 0, said
    promise(f"{round[:12]} CANNOT OPEN" in said.out, f"extend is silent about the round that it keeps shut: {said}")
    # An abort may end the wait at any time too, so the whole of it is made up once the motion's cutoff is near.
    cluster.skip_to(cutoff_ms + 3_000_000 - 100_000)
    has_moved = within(20, lambda: cluster.status("n1", "election").get("cutoff_ms", 0) >= cutoff_ms + 3_000_000 + 44_000)
    promise(has_moved, "the servers do not make up for the further wait")
