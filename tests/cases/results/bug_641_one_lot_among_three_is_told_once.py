"""docs/auditor.md: the report "gives the outcomes". docs/promises.md P69.

Three seats, two of them reserved for Di and Ed. Ann, Bo and Cy each have the quota, and one lot gives one of them the
open seat. In the control there is one seat, and none is reserved.
"""

import re

from rig import CONTROL, promise
from rig.results import Votes, election, ranking

OPTIONS = ["Ann", "Bo", "Cy", "Di", "Ed"]
RESERVED = 'reserved = [{ category = "Young members", seats = 2, options = ["Di", "Ed"] }]\n'

with Votes() as cluster:
    question = election(OPTIONS, 1) if CONTROL else election(OPTIONS, 3) + RESERVED
    cluster.hold("vote", [["Yes", ranking(OPTIONS, name)] for name in OPTIONS[:3]], tail=question)
    outcome = re.search(r"Elected: .*", cluster.ok("result", "vote/record").out)[0]
    print(outcome)
    promise(outcome.count("by lot") == 1, "one lot among three is told as two lots between two")
