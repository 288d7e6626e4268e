"""A member opens their link just after the close, and leaves the page open. The operators then extend the vote, and its new close is 70 s after the old.
The period is 2 minutes, which is the default of a vote of 24 minutes. In the control the operators extend it before the page is opened.
"""

import time

from rig import CONTROL, promise, until
from rig.halls import wait_until
from rig.member import Hall

with Hall() as hall:
    round, links = hall.single(close="in 40s", more='closing_period = "2m"')
    close, cutoff = (hall.times("vote")[name] / 1000 for name in ("close_ms", "cutoff_ms"))
    wait_until(close + 1)
    if not CONTROL:
        phone = hall.phone(links["1"]).sees("Voting has closed|Review my ballot")
    new = time.strftime("%Y-%m-%d %H:%M:%S[UTC]", time.gmtime(cutoff + 70))
    for name in hall.names[:3]:
        hall.run("extend", name, "--round", round, "--until", new, say="yes\n")
    until("the extension", lambda: all(hall.status(name, "vote")["cutoff_ms"] > 1000 * (cutoff + 60) for name in hall.names))
    extended = time.time()
    assert extended < close + 40, "the set-up was too slow"
    if CONTROL:
        phone = hall.phone(links["1"])
    is_offered = phone.shows("Review my ballot", close + 68 - time.time())
    promise(is_offered, f"{time.time() - extended:.0f} s after the extension, and just before the new close, the page says: {phone.text()}")
