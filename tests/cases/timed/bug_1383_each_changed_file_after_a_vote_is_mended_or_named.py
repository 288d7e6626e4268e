"""Each file of a server has a bit flipped, its end zeroed, or its end cut off, after a vote."""

from rig.sweep import Swept

with Swept() as cluster:
    cluster.begin(has_ended=True)
    cluster.sweep("flip", "zero", "cut")
