"""docs/promises.md P69: the report is that of the record, as the public page is.

One of 16 votes is 6.25%. In the control one of 10 is 10%.
"""

import re

from rig import CONTROL, promise
from rig.results import Votes, browser, shows, text_of

with Votes() as cluster, browser() as page:
    cluster.hold("vote", [["No"]] + [["Yes"]] * (9 if CONTROL else 15))
    page.goto(cluster.public_page("vote"))
    texts = text_of(cluster.dir / "vote/result/report.html"), shows(page, "Carried")
    report, public = (re.search(r"\bNo\s*1\s*([\d.]+%)", text)[1] for text in texts)
    promise(report == public, f"No has {report} in the report, and {public} on the public page")
