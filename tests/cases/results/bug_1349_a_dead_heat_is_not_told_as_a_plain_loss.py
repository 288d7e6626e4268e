"""Meek's method, for two seats. By hand, Bo and Cy end on exactly 10 votes each, and the rule's rounding parts them.

The result must then speak of a tie or of rounding. In the control Bo has one ballot more.
"""

import re

from rig import CONTROL, promise
from rig.results import Votes, election, ranking

OPTIONS = ["Ann", "Bo", "Cy", "Ed"]
PILES = {"Ann Cy": 13, "Bo": 7 if CONTROL else 6, "Cy Ann": 4, "Cy": 3, "Ed Bo": 4}

with Votes() as cluster:
    ballots = [["Yes", ranking(OPTIONS, names)] for names, count in PILES.items() for _ in range(count)]
    cluster.hold("vote", ballots, tail=election(OPTIONS, 2))
    print(said := cluster.ok("result", "record", cwd="vote").out.split("Anonymity")[0])
    looks_level = "Cy is excluded with 10 votes" in said
    assert looks_level or CONTROL
    promise(CONTROL or re.search(r"\btie|rounding", said), "Bo and Cy both have 10 votes, and Cy is excluded for having the fewest")
