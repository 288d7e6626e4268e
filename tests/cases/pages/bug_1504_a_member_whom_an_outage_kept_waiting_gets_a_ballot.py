"""member.md: "If the servers or your network fail at the close, press Cast all the same",
and at "Asking the servers which vote is open", "leave the page open".

A member opens their link 25 s before the close, while every node is down, and leaves the page open. The nodes are back just after the close, and take
ballots for a minute more. In the control the nodes are back before the close.
"""

import time

from rig import CONTROL, promise
from rig.halls import wait_until
from rig.member import Hall

with Hall() as hall:
    round, links = hall.single(close="in 50s", more='closing_period = "60s"')
    close = hall.times("vote")["close_ms"] / 1000
    hall.cast("vote", [links[n] for n in "23456"])
    wait_until(close - 28)
    for name in hall.names:
        hall.stop(name)
    phone = hall.phone(links["1"]).sees("Asking the servers")
    assert time.time() < close - 18, "the set-up was too slow"
    wait_until(close + (-18 if CONTROL else 1))
    for name in hall.names:
        hall.launch(name)
    phone.sees("Review my ballot|Voting has closed")
    first = f"{time.time() - close:.0f} s after the close the page said: {phone.text()[:150]}"
    is_offered = phone.shows("Review my ballot", close + 55 - time.time())
    promise(is_offered, f"a member who came in time got no ballot in the closing period; {first}")
    phone.cast("Yes")
