"""A member casts in time on a phone whose network has failed. Just after the close they open their link on a laptop. The phone's network returns, and the
ballot gets its receipt. The laptop must not go on saying that no ballot was cast. In the control the phone's network returns before the laptop is opened.
"""

import time

from rig import CONTROL, promise
from rig.halls import Venue, cast_all, outcomes, review_all, wait_until

with Venue() as venue:
    round, links = venue.single(close="in 35s", more='closing_period = "2m"')
    close = venue.times("vote")["close_ms"] / 1000
    phone = [venue.in_hall(links["1"])]
    review_all(phone, "Yes")
    venue.cut_hall()
    cast_all(phone)
    assert time.time() < close, "the set-up was too slow"
    wait_until(close + 1)
    if not CONTROL:
        laptop = venue.phone(links["1"]).sees("Voting has closed|Review my ballot")
    venue.mend_hall()
    assert outcomes(phone) == [True]
    if CONTROL:
        laptop = venue.phone(links["1"])
    laptop.wait(45)
    promise("No ballot was cast" not in laptop.text(), f"45 s after the receipt, the laptop says: {laptop.text()[:150]}")
