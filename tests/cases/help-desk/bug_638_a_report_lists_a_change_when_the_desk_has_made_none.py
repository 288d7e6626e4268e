"""docs/help-desk.md: the report "lists changes on the board that are in no log. ... This shows a stolen key that is used
elsewhere." Without acts.log, "the report calls this desk's changes unlogged".

The desk makes no change, so it has no acts.log. A copy of its key reissues a code elsewhere.
In the control the desk has made one change of its own.
"""

import re
import shutil

from rig import CONTROL, promise, until
from rig.results import Votes, text_of

with Votes() as cluster:
    _, links = cluster.open_round("vote", more='approve_by = "in 0s"')
    shutil.copytree(cluster.dir / "vote", cluster.dir / "copy")
    until("a reissue", lambda: cluster.run("issuer", "reissue", "9", cwd="copy").code == 0, 60)
    if CONTROL:
        cluster.ok("issuer", "reissue", "8", cwd="vote")
    cluster.cast_all("vote", links, [["Yes"]] * 3)
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    report = text_of(cluster.dir / "vote/result/report.html")
    print(re.sub(r"\n\s*", "\n", report[report.index("Changes to the roll") : report.index("The conduct")]))
    promise("in no log" in report.lower(), "the report does not list the reissue that no desk logged")
