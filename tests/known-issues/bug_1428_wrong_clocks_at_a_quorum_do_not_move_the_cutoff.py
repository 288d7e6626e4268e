"""Every node's clock jumps two hours ahead, in a vote of an hour. In the control it is ten minutes."""

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    _, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["1"]])
    cluster.skip(600 if CONTROL else 7200)
    within(5, lambda: cluster.stage("vote") != "intake")
    said = until("an answer", lambda: (it := cluster.vote("vote", links["2"])).code != 4 and it)
    promise(said.code == 0, f"a member is turned away most of an hour before the true close: {said}")
