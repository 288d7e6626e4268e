"""The bodies end a series after one vote. The organiser proposes it again with the same chair, who holds another vote.

In the control the chair first moves the folder `votes` aside.
"""

import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress", series="most_votes = 1")
    register, chair = cluster.register("congress"), cluster.dir / "congress/chair"
    first = cluster.hold("congress", "Motion 1", links)
    cluster.ok("chair", "result", cwd=chair)
    for name in cluster.server_names[:3]:
        cluster.ok("end-series", name)
    cluster.await_standing(register, series, "ended")
    cluster.edit("congress", "most_votes = 1", "most_votes = 10")
    cluster.approve_series(second := cluster.propose_series("congress"))
    cluster.await_standing(register, second, "approved")
    if CONTROL:
        (chair / "votes").rename(chair / "earlier")
    time.sleep(3)
    cluster.hold("congress", "Motion 2", links, "Against")
    end = cluster.attempt(60, "chair", "result", cwd=chair)
    print("result:", str(end)[:600])
    kept = [record for record in chair.parent.rglob("record") if cluster.run("verify", record, "--round", first).code == 0]
    promise(kept, "the record of the first series' vote is gone")
    promise(end.code == 0 and "Motion 2" in end.text, "the chair gets no result of the second series' vote")
