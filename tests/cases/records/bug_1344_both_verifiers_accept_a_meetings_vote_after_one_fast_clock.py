"""P77, P78: both verifiers accept every right record, and give the same verdict. P29: no honest server is blamed.

In a meeting, one node's clock is a minute fast while delegates vote, and is then put right. The chair closes the vote, and nobody votes after that.
The control leaves every clock right.
"""

import json
import time

from rig import CONTROL, promise, until
from rig.results import open_meeting
from rig.verifiers import OwnClocks, block_times, second_verifier

with OwnClocks(4, 1, 1) as cluster:
    first_link, *links = open_meeting(cluster, members=24).values()

    def call():
        said = cluster.run("chair", "call", "Amendment 4", "--carried-by", "more than half of the votes", "--json", cwd="congress/chair")
        return said.code == 0 and json.loads(said.out)["round"]

    def cast(link):
        cluster.ok("submit", link, "--answer", "For", "--url", cluster.urls["n0"], "--round", round, "--receipt", f"{time.time_ns()}.bin")

    round = until("the servers' keys", call, 60)
    until("the round on n0", lambda: cluster.get("n0", f"/v1/manifest?round={round}"), 30)
    cast(first_link)
    cluster.set_clock("n2", 0 if CONTROL else 60)
    time.sleep(5)
    for link in links:
        cast(link)
    cluster.set_clock("n2", 0)
    time.sleep(6)
    print(cluster.ok("chair", "close", cwd="congress/chair"))
    cluster.ok("chair", "result", cwd="congress/chair")

    record = cluster.dir / "congress/chair/votes/1/record"
    times = block_times(record)
    print("blocks:", len(times), "of which ahead of the last one:", sum(it > times[-1] for it in times))
    first, second = cluster.run("verify", record, "--round", round, "--json"), second_verifier(record, "--round", round)
    assert first.code == 0 and json.loads(first.out)["result"]["inputs"] == 24, first
    print("parmix verify: exit", first.code)
    print("verifier/verify:", second)
    promise(second.code == 0, f"parmix verify finds the record right, and the second verifier says: {second}")
