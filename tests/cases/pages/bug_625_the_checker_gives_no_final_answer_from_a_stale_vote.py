"""docs/member.md: the checker starts "with the latest vote". docs/promises.md P74: it shows "whether a voter number has a ballot".

Member 4 votes only in the second of two votes. The member opens the checker with no connection for 8 s, and once that is
back, waits 10 s and types their voter number. In the control the connection is there from the start.
"""

import re

from rig import CONTROL, promise
from rig.results import Votes, browser, propose_later, shows

with Votes() as cluster, browser() as page:
    _, links = cluster.hold("annual", [["Yes"]] * 3)
    cluster.approve(propose_later(cluster, "autumn", "annual", "Autumn vote", "in 62m", "in 2h"))
    cluster.skip(3800)
    cluster.wait_open("autumn")
    cluster.ok("submit", links["4"], "--answer", "Yes", cwd="autumn")
    cluster.close("autumn", 7400)
    cluster.ok("finish", cwd="autumn")
    counted = cluster.ok("verify", "record", "--receipt", "receipt.bin", cwd="autumn").out

    page.context.set_offline(not CONTROL)
    page.goto((cluster.dir / "annual/pages/checker.html").as_uri())
    page.wait_for_timeout(8000)
    page.context.set_offline(False)
    page.wait_for_timeout(10_000)
    print(page.inner_text("main")[:200])
    page.fill("#number", re.search(r"submission of \D+(\d+)", counted)[1])
    page.keyboard.press("Enter")
    assert shows(page, "Go back")
    said = page.inner_text("main")
    promise("no ballot" not in said or "Annual vote" in said, f"a member whose ballot was counted is told {said[:200]!r}")
