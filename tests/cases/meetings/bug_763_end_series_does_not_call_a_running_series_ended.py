"""A body has approved one meeting, which is over, and has declined the next. It then runs the guide's `parmix end-series node`.

In the control it has only left the second meeting unapproved, and the command asks which is meant.
"""

import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    first, links = cluster.open_meeting("spring", more='approve_by = "in 0s"')
    register = cluster.register("spring")
    for name in "n0", "n1", "n2":
        cluster.ok("end-series", name)
    cluster.new_meeting("autumn", after="spring")
    second = cluster.propose_series("autumn")
    cluster.await_series("n0", second)
    if not CONTROL:
        cluster.ok("retire", "n0", "--round", second, "--remove")
    cluster.approve_series(second, ["n1", "n2", "n3", "n4"])
    cluster.await_standing(register, second, "approved")

    for name in "n1", "n2":
        print(cluster.ok("end-series", name, "--round", second))
    said = cluster.run("end-series", "n0")
    print(said)
    time.sleep(8)
    round = cluster.call("autumn", "The thief's motion")
    cluster.await_standing(register, round, "open")
    assert cluster.vote_in(round, links["1"]).code == 0
    promise(said.code != 0, f"the deciding server was told {said}, and the chair has opened a vote since")
