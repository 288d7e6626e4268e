"""docs/elections.md, reserved seats: "Seats go in the order of the votes. ... Ties are declared."

Two seats by the most votes, one of them reserved for Di or Ed. Ann and Bo have 4 votes each, and Di and Ed 1 each.
So Ann ties with Bo for the open seat, and Di with Ed for the other. The control reserves no seat, and has one seat.
"""

import re

from rig import CONTROL, promises
from rig.results import Votes, browser, election, shows, text_of

VOTES = ["Ann"] * 4 + ["Bo"] * 4 + ["Di", "Ed"]

with Votes() as cluster, browser() as page:
    question = election(["Ann", "Bo", "Di", "Ed"], 1 if CONTROL else 2, ranked=False, reserved=None if CONTROL else ["Di", "Ed"])
    cluster.hold("vote", [["Yes", name] for name in VOTES], tail=question)
    page.goto(cluster.public_page("vote"))
    texts = {"the report": text_of(cluster.dir / "vote/result/report.html"), "the public page": shows(page, "Tied")}
    assert all(text and "Tied" in text for text in texts.values())
    merged = {where: re.search(r"Tied[^.:]*: Ann\W+Bo\W+Di\W+(and )?Ed", text) for where, text in texts.items()}
    promises(*((not found, f"they have 4, 4, 1 and 1 votes, and {where} says {found and found[0]!r}") for where, found in merged.items()))
