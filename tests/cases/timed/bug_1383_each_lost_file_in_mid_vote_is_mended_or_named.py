"""Each file of a server is removed, or made unreadable, in mid-vote."""

from rig.sweep import Swept

with Swept() as cluster:
    cluster.begin(has_ended=False)
    cluster.sweep("remove", "lock")
