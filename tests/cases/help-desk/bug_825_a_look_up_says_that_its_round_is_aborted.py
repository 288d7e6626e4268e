"""A desk looks up a member who has voted in a round that was then aborted."""

import json

from rig import promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE)
    cluster.cast("vote", [links["1"]])
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", round, "--reason", "An outage.")
    cluster.await_retirement(round)
    for named in [], ["--round", round]:
        found = json.loads(cluster.ok("issuer", "look-up", "1", "--json", *named, cwd="vote").out)
        promise(found.get("aborted"), f"nothing says that this ballot is void: {found}")
