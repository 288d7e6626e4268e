"""The chair runs `chair result` before the vote opens, and stops it. A correction then takes the round's place.

In the control the chair does not run it early.
"""

import shutil

from rig import CONTROL, promise, until
from rig.console import in_background
from rig.operator import AT_ONCE
from rig.society import Office

with Office() as cluster:
    times = 'chair_closes_from = "in 20m"\nchair_notice = "2s"\nclosing_period = "4s"\n'
    _, links = cluster.open_round("agm", members=10, open="in 10m", more=AT_ONCE + times)
    shutil.copytree(cluster.dir / "agm/chair", cluster.dir / "given")
    if not CONTROL:
        early = in_background(cluster, "given", "chair", "result")
        until("the record to begin", (cluster.dir / "given/votes/1/record/board.log").exists)
        early.terminate()
    cluster.edit("agm", "in 20m", "in 20s")
    cluster.edit("agm", "in 10m", "in 0s")
    cluster.approve(cluster.propose("agm"))
    cluster.await_opening("agm")
    cluster.cast("agm", list(links.values())[:5])
    cluster.ok("chair", "close", cwd="given")
    print(str(result := cluster.run("chair", "result", cwd="given"))[-400:])
    promise(result.code == 0, f"the chair has closed the vote, and gets no result: {result}")
