"""In the last half minute of a quiet vote, each of these happens, and none is an outage:

- Three members' pages say that they are here, and fall silent.
- A stranger says that twenty others are, with a key of their own, and sends again what ten pages said a minute ago.
- The router of a hall with ten pages gets a new address. Its pages go on from there, and leave at the close.

In the control the hall never comes back, and the servers must wait for it."""

import time

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies
from rig.presence import presence, tell
from rig.strangers import wait_until

with Bodies() as c:
    round, links = c.open_round("vote", members=50, cutoff="in 65s", more=AT_ONCE + 'auto_extend = "30m"')
    links, path, times = list(links.values()), c.path("vote"), c.times("vote")
    voters, phones, hall, gone, others = links[:3], links[3:6], links[6:16], links[16:26], links[26:46]
    close = times["close_ms"] / 1000
    c.cast("vote", voters)

    def say(bodies, address):
        return {tell(c, name, path, body, address) for body in bodies for name in ("n0", "n1")}

    old = [presence(round, link, at_s=time.time() - 60) for link in gone]
    forged = [presence(round, link)[:14] + old[0][14:] for link in others]
    # Signing is slow here, and a page that is silent for 9 s is missed.
    halls = {before_s: [presence(round, link, before_s > 0, close - before_s) for link in hall] for before_s in (15, 8, 3, 0)}
    assert time.time() < close - 15, "the set-up was too slow"
    wait_until(close - 15)
    assert say(halls[15], "127.9.9.9") == {204}
    assert say([presence(round, link) for link in phones], "127.8.8.8") == {204}
    assert (say(forged, "127.7.7.7"), say(old, "127.7.7.8")) == ({400}, {204})
    for before_s in [] if CONTROL else [8, 3, 0]:
        wait_until(close - before_s)
        assert say(halls[before_s], "127.10.10.10") == {204}

    promise(c.moves_its_cutoff("vote") == CONTROL, "ten pages were not missed" if CONTROL else "the cutoff moved, and nobody was cut off")
