"""docs/lists.md: a cell that a spreadsheet could run as a formula gets an apostrophe first.

Spreadsheets calculate +1-617-555-0100 to -1271. In the control the numbers have no sign in front.
"""

import re

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import rows

PHONES = ["+1-617-555-0100", "+49(30)1234-56", "+41/44/6681800", "-12+3"]

with Cluster() as cluster:
    listed = "".join(f"{n},Member {n},{phone[CONTROL:]}\n" for n, phone in enumerate(PHONES, 1))
    cluster.open_round("vote", members="id,name,phone\n" + listed)
    cells = [row["phone"] for row in rows(cluster.dir / "vote/letters/credentials.csv")]
    sums = [cell for cell in cells if re.fullmatch(r"[+-]\d+([-+/]\d+)+", cell)]
    promise(not sums, f"credentials.csv has the formulas {sums}, with no apostrophe")
