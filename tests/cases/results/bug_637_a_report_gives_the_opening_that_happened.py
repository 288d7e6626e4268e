"""docs/auditor.md: the report gives "the dates". docs/promises.md P69: the report is that of the record.

A vote is planned to be open for three hours, and the bodies approve it two hours late. In the control they are in time.
"""

import os
import re
import time
from datetime import datetime, timezone

from rig import CONTROL, promise
from rig.results import Votes, text_of

LATE = 0 if CONTROL else 7200
os.environ["TZ"] = "UTC"
with Votes() as cluster:
    cluster.new("vote", cutoff="in 3h")
    round = cluster.propose("vote")
    cluster.skip(LATE)
    time.sleep(2)
    approved = time.time() + LATE
    cluster.approve(round)
    cluster.cast_all("vote", cluster.invite("vote"), [["Yes"]] * 3)
    cluster.close("vote", 11000)
    cluster.ok("finish", cwd="vote")
    lines = re.findall(r"(?im)^.*\bopen.*\d\d:\d\d.*", text_of(cluster.dir / "vote/result/report.html"))
    print(*lines, time.strftime("The first body approved at %H:%M.", time.gmtime(approved)), sep="\n")
    times = [datetime.strptime(it, "%d %B %Y, %H:%M") for it in re.findall(r"\d+ \w+ \d{4}, \d\d:\d\d", "\n".join(lines))]
    early = approved - max(times).replace(tzinfo=timezone.utc).timestamp()
    promise(early < 120 or all("plan" in line for line in lines), f"the report's opening is {early / 60:.0f} minutes before any body approved")
