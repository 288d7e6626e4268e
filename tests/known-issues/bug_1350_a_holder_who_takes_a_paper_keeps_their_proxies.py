"""Member 1 holds member 4's proxy, and asks for a paper ballot of their own. In the control they vote online."""

import re

from rig import CONTROL, promise
from rig.stories import AT_ONCE, Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("floor", "annual", cutoff="in 3h", more=AT_ONCE + 'paper_ballots = 4\nproxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 2\n')
    (cluster.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    round = cluster.start_vote("floor")
    number = re.search(r"voter number ([\d -]*\d)", cluster.desk("annual", "look-up", "4").out, re.I)[1]
    if CONTROL:
        assert cluster.counts("floor", links["1"])
    else:
        promise("HAND OUT" in cluster.show("issuer", "paper", "1", cwd="annual").out, "a holder with an uncast proxy gets no paper")
    cluster.desk("annual", "look-up", "1")
    cluster.desk("annual", "look-up", "4")
    print(cast := cluster.vote("floor", links["1"], "--round", round, "--for", number))
    promise(cast.code == 0, "the holder was neither moved nor revoked, and cannot cast the proxy")
