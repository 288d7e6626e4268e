"""docs/promises.md P55: "Status never shows a false turnout, phase, cutoff, blame or fork."

A vote is corrected before it opens, and the nodes withdraw the old round. This reads the old round's public page.
The control makes no correction, and expects the page to announce the opening.
"""

import json

from rig import CONTROL, promise, until
from rig.results import Votes, browser, shows, words

with Votes() as cluster, browser() as page:
    old, _ = cluster.open_round("vote", open="in 30m", more='approve_by = "in 0s"')
    address = cluster.public_page("vote")
    register = json.loads((cluster.dir / "vote/manifest.json").read_text())["register"][:16]
    until("the key", lambda: cluster.status("n0", "vote").get("phase") == "ready")

    def standing():
        rounds = json.loads(cluster.get("n0", f"/registers/{register}/v1/status"))["rounds"]
        return next((it["standing"] for it in rounds if it["id"] == old), "withdrawn")

    if not CONTROL:
        cluster.edit("vote", "in 30m", "in 45m")
        cluster.approve(cluster.propose("vote"))
        until("the withdrawal", lambda: standing() == "withdrawn")
        page.wait_for_timeout(10_000)
    page.goto(address)
    will_open = bool(shows(page, "Voting opens on", 8))
    print(words(page)[:300])
    promise(will_open == CONTROL, "the page of a withdrawn round says when voting opens")
