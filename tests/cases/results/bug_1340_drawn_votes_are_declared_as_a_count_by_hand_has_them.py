"""Votes are drawn from weights, shares, colleges, an electorate, proxies, paper, totals from the room, a chair, a series, a correction,
a rerun, changes to the roll and two issuers. Each is refused by `propose`, or declared everywhere as a count by hand has it.

`DRAWN_SEEDS="20 21 22"` plays other votes.
"""

import os

from rig import promises
from rig.drawn_meeting import faults_of

SEEDS = os.environ.get("DRAWN_SEEDS", "1 3 6 8 14 27")

promises(*(claim for seed in SEEDS.split() for claim in faults_of(int(seed))))
