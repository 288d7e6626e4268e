"""The sweep knows every kind of file that a server has in mid-vote. Those of its board lose their ends. The timed cases try the rest."""

from rig.sweep import Swept

with Swept() as cluster:
    cluster.begin(has_ended=False)
    cluster.sweep("zero", only="/board/")
