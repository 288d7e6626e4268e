"""docs/auditor.md: the audit page offers "any other" round "under Other votes", and "finds a receipt's ballot".

A round is aborted and held again under the same title. This reads the node's list of rounds, and the audit page's offer
for each round. In the control the rerun has another title.
"""

import json

from rig import CONTROL, promises
from rig.results import Votes, browser, shows

with Votes() as cluster, browser() as page:
    round, links = cluster.open_round("vote")
    cluster.cast_all("vote", links, [["Yes"]] * 3)
    cluster.abort("vote", round)
    cluster.edit("vote", "in 1h", "in 50m")
    if CONTROL:
        cluster.edit("vote", "Annual vote", "Annual vote, again")
    cluster.approve(cluster.propose("vote"))
    cluster.wait_open("vote")
    cluster.cast_all("vote", links, [["Yes"]] * 3)
    cluster.close("vote")

    register = json.loads((cluster.dir / "vote/manifest.json").read_text())["register"][:16]
    page.goto(f"{cluster.urls['n0']}/registers/{register}/")
    page.wait_for_selector("li")
    listed = page.locator("li").all_inner_texts()

    def offer():
        page.wait_for_timeout(3000)
        assert shows(page, "Verify everything")
        # What follows is an estimate of the time, which varies.
        return page.inner_text("main").split("Downloads about")[0]

    page.goto((cluster.dir / "vote/pages/audit.html").as_uri())
    offers = [offer()]
    page.get_by_text("Other votes").click()
    page.locator(".others button").click()
    offers.append(offer())
    print(listed, offers)
    assert len(listed) == 2
    promises(
        (listed[0] != listed[1], f"the node lists both rounds as {listed[0]!r}"),
        (offers[0] != offers[1], "the audit page offers both rounds in the same words"),
    )
