"""P77, P78: both verifiers accept every right record, and give the same verdict.

One of eleven nodes has a clock that is two minutes fast while members vote. The chair then closes the vote with the usual notice,
and one more member votes within that notice. The control leaves every clock right.
"""

import json
import time

from rig import CONTROL, promise
from rig.verifiers import OwnClocks, block_times, manifest_of, second_verifier, sleep_until

FAST_S = 0 if CONTROL else 120

with OwnClocks() as cluster:
    round, links = cluster.open_with_a_chair("agm", members=40)
    *early, last = links.values()
    sleep_until(manifest_of(cluster.dir / "agm")["chair"]["from_ms"])
    cluster.set_clock("n4", FAST_S)
    time.sleep(1)
    cluster.cast("agm", early)
    # The clock is put right again, so no node is faulty at the close.
    cluster.set_clock("n4", 0)
    time.sleep(6)
    print(cluster.ok("chair", "close", cwd="agm/chair"))
    cluster.cast("agm", [last])
    cluster.ok("finish", cwd="agm")

    record = cluster.dir / "agm/record"
    times = block_times(record)
    print("blocks:", len(times), "of which ahead of the last one:", sum(it > times[-1] for it in times))
    first, second = cluster.run("verify", record, "--round", round, "--json"), second_verifier(record, "--round", round)
    assert first.code == 0 and json.loads(first.out)["result"]["inputs"] == 40, first
    print("parmix verify: exit", first.code)
    print("verifier/verify:", second)
    promise(second.code == 0, f"parmix verify finds the record right, and the second verifier says: {second}")
