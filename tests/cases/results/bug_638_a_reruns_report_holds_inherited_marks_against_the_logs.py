"""docs/help-desk.md: the report "lists changes on the board that are in no log". docs/promises.md P85.

A copy of the desk's folder marks a member for paper, and its log is not handed in. The round is aborted and held again,
and the mark still keeps the member from voting online. In the control there is no abort.
"""

import re
import shutil

from rig import CONTROL, promise, until
from rig.results import Votes, text_of

with Votes() as cluster:
    round, links = cluster.open_round("vote", more='paper_ballots = 5\napprove_by = "in 0s"')
    cluster.wait_open("vote")
    shutil.copytree(cluster.dir / "vote", cluster.dir / "copy")
    until("a reissue", lambda: cluster.run("issuer", "reissue", "8", cwd="vote").code == 0, 60)
    assert "HAND OUT" in cluster.ok("issuer", "paper", "9", cwd="copy").text
    if not CONTROL:
        cluster.abort("vote", round)
        cluster.edit("vote", "in 1h", "in 50m")
        cluster.approve(cluster.propose("vote"))
        cluster.wait_open("vote")
    assert cluster.vote("vote", links["9"]).code == 3
    cluster.cast_all("vote", links, [["Yes"]] * 3)
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    report = text_of(cluster.dir / "vote/result/report.html")
    print(re.sub(r"\n\s*", "\n", report[report.index("Changes to the roll") : report.index("The conduct")]))
    assert re.search(r"voting on paper\s+1\b", report)
    promise("The logs and the board agree" not in report, "a mark for paper is in no log, and the report says that the logs agree")
