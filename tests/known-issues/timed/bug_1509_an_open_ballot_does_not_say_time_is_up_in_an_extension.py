"""Bug 1501's kind. A member has the ballot open from before the close. Just after the close the operators extend the vote by ten minutes.
The closing period is 2 minutes. In the control the page is opened after the extension.
"""

import time

from rig import CONTROL, promise, until
from rig.halls import wait_until
from rig.member import Hall

with Hall() as hall:
    round, links = hall.single(close="in 15s", more='closing_period = "2m"')
    close, cutoff = (hall.times("vote")[name] / 1000 for name in ("close_ms", "cutoff_ms"))
    if not CONTROL:
        phone = hall.phone(links["1"]).sees("Review my ballot")
    wait_until(close + 2)
    new = time.strftime("%Y-%m-%d %H:%M:%S[UTC]", time.gmtime(cutoff + 600))
    for name in hall.names[:3]:
        hall.run("extend", name, "--round", round, "--until", new, say="yes\n")
    until("the extension", lambda: all(hall.status(name, "vote")["cutoff_ms"] > 1000 * (cutoff + 590) for name in hall.names))
    if CONTROL:
        phone = hall.phone(links["1"])
    is_told = phone.shows("has extended the vote", 45)
    promise(is_told, f"45 s after the vote was extended by ten minutes, the page says: {phone.text()[:330]}")
