"""Ten members say that they are about to vote, and fall silent on purpose. In the control they say that they have left."""

import time

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies
from rig.presence import presence, tell
from rig.strangers import wait_until

with Bodies() as cluster:
    round, links = cluster.open_round("vote", members=13, cutoff="in 65s", more=AT_ONCE + 'auto_extend = "30m"')
    links, close = list(links.values()), cluster.times("vote")["close_ms"] / 1000
    cluster.cast("vote", links[:3])
    words = [presence(round, link, not CONTROL, close - 12) for link in links[3:]]
    assert time.time() < close - 12, "the set-up was too slow"
    wait_until(close - 12)
    assert {tell(cluster, name, cluster.path("vote"), word, "127.9.9.9") for word in words for name in ("n0", "n1")} == {204}
    promise(not cluster.moves_its_cutoff("vote"), "ten members who could reach every server have delayed the seal")
