"""docs/elections.md: under "scottish" a tie is broken "by the latest stage at which they differed, and then by lot".

Two seats, one of them reserved for Di. First preferences: Ann 5, Bo 4, Cy 3, Di 3, so the quota is 6.
Cy is excluded, and passes 1 to Ann and 2 to Bo. Both then have 6, and one seat is open. Ann led before, so Ann wins.
The vote asks this ten times, since each question has a lot of its own. In the control, Cy passes 2 to Ann and 1 to Bo.
"""

from rig import CONTROL, promise
from rig.results import Votes, election, ranking

TIMES = 10
OPTIONS = ["Ann", "Bo", "Cy", "Di"]
BALLOTS = ["Ann"] * 5 + ["Bo"] * 4 + ["Di"] * 3 + ["Cy Ann", "Cy Bo", "Cy Ann" if CONTROL else "Cy Bo"]

with Votes() as cluster:
    questions = "".join(election(OPTIONS, 2, f"Council {n + 1}", method="scottish", reserved=["Di"]) for n in range(TIMES))
    cluster.hold("vote", [["Yes"] + [ranking(OPTIONS, ballot)] * TIMES for ballot in BALLOTS], tail=questions)
    print(cluster.ok("result", "record", "--count-sheet", cwd="vote").out.split("Election: ")[1])
    counts = cluster.counts("vote")
    assert len(counts) == TIMES
    lost, by_lot = sum(0 not in count["winners"] for count in counts), sum(count["tied"] for count in counts)
    promise(not lost and not by_lot, f"of {TIMES} equal elections, {by_lot} went to the lot, and Ann lost {lost}")
