"""Each file of a server is removed, or made unreadable, after a vote."""

from rig.sweep import Swept

with Swept() as cluster:
    cluster.begin(has_ended=True)
    cluster.sweep("remove", "lock")
