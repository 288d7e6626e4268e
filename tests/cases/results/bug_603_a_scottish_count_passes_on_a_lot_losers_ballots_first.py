"""docs/elections.md: "One for whom no seat is left is excluded at once, and their ballots pass on."

Two seats, one of them reserved for Di or Ed. Five ballots: 2 Ann then Ed, 2 Bo then Ed, 1 Di. The quota is 2.
Ann and Bo tie for the open seat. Whoever loses the lot passes 2 votes to Ed, who then has the quota against Di's 1.
The control has the same ballots, and one more candidate whom nobody ranks.
"""

from rig import CONTROL, promise
from rig.results import Votes, election, ranking

OPTIONS = ["Ann", "Bo", "Di", "Ed"] + ["Cy"] * CONTROL
BALLOTS = ["Ann Ed"] * 2 + ["Bo Ed"] * 2 + ["Di"]

with Votes() as cluster:
    question = election(OPTIONS, 2, method="scottish", reserved=["Di", "Ed"])
    cluster.hold("vote", [["Yes", ranking(OPTIONS, ballot)] for ballot in BALLOTS], tail=question)
    print(cluster.ok("result", "record", "--count-sheet", cwd="vote").out)
    winners = [OPTIONS[option] for option in cluster.counts("vote")[0]["winners"]]
    promise("Ed" in winners, f"Ed has 2 votes against Di's 1 for the reserved seat, but the winners are {winners}")
