"""P75: the audit page gives the verdict of `parmix verify`, and the result that it computed.

One holder casts their own ballot and two by proxy, all with one code. In the control, the two members cast their own.
"""

import re

from rig import CONTROL, promise
from rig.results import Votes, audit_saved, browser
from rig.verifiers import manifest_of

with Votes() as cluster, browser() as page:
    _, links = cluster.open_round("vote", open="in 30m")
    (cluster.dir / "vote/proxies.csv").write_text("id,holder\n2,1\n3,1\n")
    cluster.edit("vote", "[[question]]", 'proxies = "proxies.csv"\nproxy_count = 2\nmost_proxies = 2\n[[question]]')
    cluster.approve(cluster.propose("vote"))
    cluster.invite("vote")
    cluster.skip(1900)
    cluster.wait_open("vote")
    cluster.cast("vote", [links[id] for id in ("1234" if CONTROL else "14")])
    for member, _ in [] if CONTROL else manifest_of(cluster.dir / "vote")["proxies"]["held"]:
        cluster.cast("vote", [links["1"]], "--for", member)
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    by_proxy = int(re.search(r"Cast by proxy: (\d+)", cluster.ok("verify", "vote/record").out)[1])
    text = audit_saved(page, cluster.dir / "vote/pages/audit.html", cluster.dir / "vote/record")
    print(text)
    assert "The count is right" in text
    print("by proxy:", by_proxy, "; the page mentions proxies:", "prox" in text.lower())
    promise(not by_proxy or "no code was used twice" not in text, "one code signed three ballots, and the page calls it proved that no code was used twice")
