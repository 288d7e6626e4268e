"""docs/auditor.md: the report gives "each stage of a ranked count". docs/promises.md P69.

Two seats, one of them reserved for Di. In the first election Ann has 3 votes, Bo 3, Cy 2 and Di 1, and Cy goes since Di
cannot. In the second Ann and Bo have 4 each and Di 1, and one of the two leaders loses the lot. The control reserves no seat.
"""

import re

from rig import CONTROL, promises
from rig.results import Votes, browser, election, ranking, shows, text_of

OPTIONS = ["Ann", "Bo", "Cy", "Di"]
FIRST = ["Ann"] * 3 + ["Bo"] * 3 + ["Cy Ann"] * 2 + ["Di"]
SECOND = ["Ann"] * 4 + ["Bo"] * 4 + ["Di"]

with Votes() as cluster, browser() as page:
    questions = "".join(election(OPTIONS, 2, title, reserved=None if CONTROL else ["Di"]) for title in ("Council", "Board"))
    cluster.hold("vote", [["Yes", ranking(OPTIONS, a), ranking(OPTIONS, b)] for a, b in zip(FIRST, SECOND, strict=False)], tail=questions)
    page.goto(cluster.public_page("vote"))
    texts = {"the report": text_of(cluster.dir / "vote/result/report.html"), "the public page": shows(page, "is elected")}
    checks = []
    for where, text in texts.items():
        false = re.findall(r"Cy is (?:excluded with 2 votes, the fewest\.|last, and).*", text) if not CONTROL else []
        false += re.findall(r"(?:Ann|Bo) is .*tied for last place.*", text)
        checks.append((not false, f"Di has 1 vote, and {where} says {false}"))
        # With no reserved seat, Di goes first, and Cy is then truly last.
        assert ("Di is elected" in text) != CONTROL
    promises(*checks)
