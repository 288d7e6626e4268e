"""The sweep knows every kind of file that a server has after a vote. Those of its board lose their ends. The timed cases try the rest."""

from rig.sweep import Swept

with Swept() as cluster:
    cluster.begin(has_ended=True)
    cluster.sweep("zero", only="/board/")
