"""An operator removes a series whose hours are over, and joins a new federation.

In the control a majority first runs `end-series`.
"""

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:

    def prekeys():
        return list((cluster.dir / "n0").glob("registers/*/secrets/*"))

    series, _ = cluster.meeting("congress")
    until("n0 to offer keys for the chair's votes", prekeys)
    cluster.skip(3 * 3600)
    if CONTROL:
        for name in "n0", "n1", "n2":
            cluster.run("end-series", name)
        until("the series to end", lambda: not prekeys())
    # The commands go by the machine's clock. Once that is past the hours too, they need no --unfinished.
    for name in cluster.names:
        cluster.ok("retire", name, "--round", series, "--remove", "--unfinished")
    within(10, lambda: not prekeys())

    print("end-series:", cluster.run("end-series", "n0"))
    print("rounds:", cluster.run("rounds", "n0"))
    federation, _ = cluster.second_federation()
    cluster.stop("n0")
    said = cluster.run("join", "n0", "--federation", "federation-2/federation.json", "--id", federation)
    promise(said.code == 0, f"a series that was removed blocks `join`: {said}")
