"""docs/auditor.md: the report gives "the dates". docs/promises.md P69: the report is that of the record.

A chair calls a vote for an hour, and closes it within seconds. In the control it is called for 15 s, and runs out.
"""

import os
import re
import time
from datetime import datetime, timezone

from rig import CONTROL, promise, until
from rig.results import Votes, call_and_cast, open_meeting, text_of

os.environ["TZ"] = "UTC"
with Votes() as cluster:
    call_and_cast(cluster, open_meeting(cluster), "--for", "15s" if CONTROL else "1h")
    if not CONTROL:
        until("the close", lambda: cluster.run("chair", "close", cwd="congress/chair").code == 0, 30)
    cluster.ok("chair", "result", cwd="congress/chair", timeout=120)
    report = text_of(next((cluster.dir / "congress/chair/votes/1").rglob("report.html")))
    print(*re.findall(r".*\d\d:\d\d.*", report), sep="\n")
    # A line may give the plan, if it says so.
    lines = [line for line in report.splitlines() if re.match(r"\s*(Clos|Cutoff)", line) and "plan" not in line]
    times = [datetime.strptime(it, "%d %B %Y, %H:%M") for it in re.findall(r"\d+ \w+ \d{4}, \d\d:\d\d", "\n".join(lines))]
    assert times
    ahead = max(times).replace(tzinfo=timezone.utc).timestamp() - time.time()
    promise(ahead <= 0, f"the report of a finished vote says that it closes {ahead / 60:.0f} minutes from now")
