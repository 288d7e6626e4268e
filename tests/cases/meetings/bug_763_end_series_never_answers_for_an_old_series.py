"""One meeting is over. A body declines the next, and the others start it. Its chair's key is then stolen, and that body's
operator runs `parmix end-series node`, in the words of meeting.md.

In the control they name the series.
"""

import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    spring, links = cluster.open_meeting("spring", more='approve_by = "in 0s"')
    register = cluster.register("spring")
    for name in "n1", "n2", "n3":
        cluster.ok("end-series", name)
    cluster.new_meeting("autumn", after="spring")
    autumn = cluster.propose_series("autumn")
    cluster.await_series("n0", autumn)
    cluster.ok("retire", "n0", "--round", autumn, "--remove")
    cluster.approve_series(autumn, cluster.names[1:])
    cluster.await_standing(register, autumn, "approved")

    for name in "n1", "n2":
        print(name, cluster.ok("end-series", name, "--round", autumn))
    said = cluster.run("end-series", "n0", *["--round", autumn] * CONTROL)
    print("n0", said)
    time.sleep(3)
    call = cluster.run("chair", "call", "A thief's motion", cwd="autumn/chair")
    print("chair", call)
    promise(said.code != 0 or call.code != 0, "the deciding operator is told that the series has ended, and its chair still opens votes")
