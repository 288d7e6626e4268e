"""The true desk marks a member, and the vote is held again twice. Its log accounts for the inherited mark. In the control there is no abort."""

import re

from rig import CONTROL, promise, until
from rig.results import Votes, text_of

with Votes() as cluster:
    round, links = cluster.open_round("vote", more='paper_ballots = 5\napprove_by = "in 0s"')
    cluster.wait_open("vote")
    until("a reissue", lambda: cluster.run("issuer", "reissue", "8", cwd="vote").code == 0, 60)
    assert "HAND OUT" in cluster.ok("issuer", "paper", "9", cwd="vote").text
    for _ in range(0 if CONTROL else 2):
        cluster.abort("vote", round)
        (cluster.dir / "vote/aborted").rename(cluster.dir / round)
        cluster.approve(round := cluster.propose("vote"))
        cluster.wait_open("vote")
    assert cluster.vote("vote", links["9"]).code == 3
    cluster.cast_all("vote", links, [["Yes"]] * 3)
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    report = text_of(cluster.dir / "vote/result/report.html")
    print(re.sub(r"\n\s*", "\n", report[report.index("Changes to the roll") : report.index("The conduct")]))
    assert re.search(r"voting on paper\s+1\b", report)
    promise("The logs and the board agree" in report, "the report calls a mark unlogged that the desk made in the aborted round")
