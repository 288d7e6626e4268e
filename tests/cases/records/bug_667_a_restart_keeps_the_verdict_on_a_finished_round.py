"""A vote of this release is finished, verified and retired. One node is restarted, three times.

It must still know that it has verified the record. The control leaves the restart out.
"""

import time

from rig import CONTROL, promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", list(links.values())[:3])
    # A running node first looks at a new round within five seconds, and would delete a verdict then too.
    time.sleep(6)
    cluster.close("vote")
    cluster.await_retirement(round)
    verdict = cluster.dir / "n0/rounds" / round / "data/verdict.json"
    lost = 0
    for _ in range(3):
        until("the verdict", lambda: verdict.exists() and "verified" in verdict.read_text())
        written, states = verdict.stat().st_mtime_ns, []
        if not CONTROL:
            cluster.stop("n0")
            cluster.launch("n0")
        end = time.monotonic() + 6
        while time.monotonic() < end:
            state = (verdict.exists(), cluster.status("n0", "vote").get("mirror", {}).get("state"))
            if state not in states[-1:]:
                states.append(state)
            time.sleep(0.005)
        print("(verdict.json exists, status says):", states)
        lost += not verdict.exists() or verdict.stat().st_mtime_ns != written
    promise(not lost, f"{lost} of 3 restarts deleted the node's verdict on a finished round, which it then verified anew")
