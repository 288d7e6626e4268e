"""The help desk has reissued a block's worth of codes, which a called vote must repeat before it opens.

A vote that is called for the least window gets more time for that. In the control there are none.
"""

import json

from rig import CONTROL, promise, until
from rig.life import Life

MEMBERS, LEAST_MS, USUAL_SLACK_MS = 1024, 2000, 5000

with Life() as cluster:
    cluster.open_meeting("congress", members=MEMBERS, more=f"reissues = {MEMBERS}\nprinted_letters = false")
    if not CONTROL:
        (cluster.dir / "congress/lost.csv").write_text("id\n" + "".join(f"{n}\n" for n in range(1, MEMBERS + 1)))
        cluster.ok("issuer", "reissue", "--list", "lost.csv", "--expect", MEMBERS, "--out", "new", cwd="congress", say="yes\n")
        register = cluster.register("congress")
        until("the changes on every server", lambda: all(cluster.board(register, it)["changes"] == MEMBERS for it in cluster.server_names))
    called = json.loads(cluster.ok("chair", "call", "Motion 1", "--for", "2s", "--json", cwd="congress/chair").out)
    more_ms = called["close_ms"] - called["open_ms"] - LEAST_MS - USUAL_SLACK_MS
    promise(more_ms == 0 if CONTROL else more_ms > 0, f"the vote has {more_ms} ms more than usual to open")
