"""Member 1 holds member 4's proxy, and asks for a paper ballot of their own before and after casting it."""

import re

from rig import promise
from rig.stories import AT_ONCE, Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("floor", "annual", cutoff="in 3h", more=AT_ONCE + 'paper_ballots = 4\nproxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 2\n')
    (cluster.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    round = cluster.start_vote("floor")
    number = re.search(r"voter number ([\d -]*\d)", cluster.desk("annual", "look-up", "4").out, re.I)[1]
    said = cluster.show("issuer", "paper", "1", cwd="annual")
    promise(said.code != 0 and "proxy" in said.text, "a holder is marked for paper, and so loses a proxy")
    promise(cluster.vote("floor", links["1"], "--round", round, "--for", number).code == 0, "the proxy cannot be cast")
    promise("HAND OUT" in cluster.show("issuer", "paper", "1", cwd="annual").out, "a holder who has cast every proxy gets no paper")
