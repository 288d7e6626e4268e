"""docs/member.md: the checker and the audit page "start with the latest vote".

The annual vote is proposed well ahead. An urgent vote on the same letters is proposed later, and held first.
Member 4 votes only in the annual one. Once both are over, that member opens the checker and the audit page.
In the control the two votes are proposed in the order in which they are held.
"""

import re

from rig import CONTROL, promises
from rig.results import Votes, browser, propose_later, shows, words

ANNUAL = dict(open="in 2h", cutoff="in 3h")
URGENT = dict(open="in 10m", cutoff="in 1h")

with Votes() as cluster, browser() as page:
    first, second = ("urgent", "annual") if CONTROL else ("annual", "urgent")
    times = {"annual": ANNUAL, "urgent": URGENT}
    cluster.new(first, more='approve_by = "in 0s"', **times[first])
    cluster.edit(first, "Annual vote", f"{first.title()} vote")
    cluster.approve(cluster.propose(first))
    links = cluster.invite(first)
    cluster.approve(propose_later(cluster, second, first, f"{second.title()} vote", **times[second]))

    cluster.skip(700)
    cluster.wait_open("urgent")
    cluster.cast_all("urgent", links, [["No"]] * 3)
    cluster.close("urgent")
    cluster.skip(7300)
    cluster.wait_open("annual")
    cluster.cast_all("annual", links, [["Yes"]] * 3)
    cluster.ok("submit", links["4"], "--answer", "Yes", cwd="annual")
    cluster.close("annual", 11000)
    cluster.ok("finish", cwd="annual")
    counted = cluster.ok("verify", "record", "--receipt", "receipt.bin", cwd="annual").out
    number = re.search(r"submission of \D+(\d+)", counted)[1]

    def start(name):
        page.goto((cluster.dir / first / "pages" / name).as_uri())
        page.wait_for_timeout(4000)
        assert shows(page, "Annual vote|Urgent vote"), words(page)
        return words(page)

    def answer():
        assert shows(page, "Go back"), words(page)
        return page.inner_text("main")

    audit, checker = start("audit.html"), start("checker.html")
    page.get_by_label(re.compile("voter number", re.I)).first.fill(number)
    page.keyboard.press("Enter")
    by_number = answer()
    start("checker.html")
    page.set_input_files("#receipt", cluster.dir / "annual/receipt.bin")
    by_receipt = answer()
    promises(
        ("Ballot code" in by_number, f"a member whose ballot was counted is told {by_number[:300]!r}"),
        ("Ballot code" in by_receipt, f"of that member's true receipt the checker says {by_receipt[:300]!r}"),
        ("Annual vote" in checker, "the checker starts with the earlier vote"),
        ("Annual vote" in audit, "the audit page starts with the earlier vote"),
    )
