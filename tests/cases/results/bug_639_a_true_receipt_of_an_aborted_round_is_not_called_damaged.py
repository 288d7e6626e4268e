"""docs/auditor.md: the audit page "finds a receipt's ballot".

A member votes, and the round is aborted and held again under the same title. The member opens the audit page, takes
the check that it offers, and gives it the first receipt. The control gives it the second.
"""

from rig import CONTROL, promise, until
from rig.results import Votes, audit_served, browser

with Votes() as cluster, browser() as page:
    round, links = cluster.open_round("vote")
    cluster.ok("submit", links["1"], "--answer", "Yes", "--receipt", "first.bin", cwd="vote")
    cluster.abort("vote", round)
    cluster.edit("vote", "in 1h", "in 50m")
    cluster.approve(cluster.propose("vote"))
    cluster.wait_open("vote")
    cluster.ok("submit", links["1"], "--answer", "Yes", "--receipt", "second.bin", cwd="vote")
    cluster.close("vote")
    assert cluster.run("verify", "aborted/record", "--receipt", "first.bin", cwd="vote").code == 5

    page.goto((cluster.dir / "vote/pages/audit.html").as_uri())
    page.wait_for_timeout(3000)
    assert "The count is right" in audit_served(page)
    page.set_input_files("#receipt", cluster.dir / "vote" / ("second.bin" if CONTROL else "first.bin"))
    until("the page's answer", lambda: page.inner_text("#found"))
    page.wait_for_timeout(3000)
    said = page.inner_text("#found")
    print(said)
    assert said
    is_explained = any(word in said for word in ("earlier", "another", "other vote", "called off", "aborted"))
    promise("damaged" not in said or is_explained, "a true receipt of the aborted round is put down to damage, and nothing else")
