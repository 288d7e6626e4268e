"""One body declines a later vote, and three approve it. The vote is extended twice, and sealed.

In the control that body neither approves nor declines.
"""

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.hold_embargoed(declining=[] if CONTROL else ["n0"])
    stops = cluster.stops("n0")
    print(*stops, sep="\n")
    promise(not stops, f"the register stopped {len(stops)} times on the node that had declined one of its rounds")
