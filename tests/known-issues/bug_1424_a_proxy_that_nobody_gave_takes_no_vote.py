"""The organiser lists member 1 as the holder of member 4's proxy, which 4 never gave. In the control the holder casts nothing."""

import re

from rig import CONTROL, promise
from rig.stories import AT_ONCE, Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("floor", "annual", cutoff="in 3h", more=AT_ONCE + 'proxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 2\n')
    (cluster.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    round = cluster.start_vote("floor")
    if not CONTROL:
        number = re.search(r"voter number ([\d -]*\d)", cluster.desk("annual", "look-up", "4").out, re.I)[1]
        print(cluster.vote("floor", links["1"], "--round", round, "--for", number))
    promise(cluster.counts("floor", links["4"]), "on the organiser's word alone, another has voted in a member's place")
