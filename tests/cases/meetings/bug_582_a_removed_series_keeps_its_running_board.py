"""All approve a first meeting, and its board runs. Before any call two bodies "leave it to the others", as `retire` offers.
In the control they do so after a first vote."""

import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress")
    if CONTROL:
        cluster.hold("congress", "Motion 0", links)
        cluster.ok("chair", "result", cwd="congress/chair")
    for name in "n0", cluster.names[-1]:
        print(cluster.ok("retire", name, "--round", series, "--remove", "--unfinished", say="yes\n"))
    time.sleep(8)
    print(cluster.run("rounds", "n0"), cluster.ask("n0", "/readyz"))
    print(said := cluster.attempt(30, "chair", "call", "Motion 1", cwd="congress/chair"), cluster.ask("n1", "/readyz"))
    promise(said.code == 0, "every node is up and three servers stay, yet the board has stopped")
