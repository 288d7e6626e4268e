"""Six holders cast their own ballots. The hall's network fails, they cast their proxies' in time, and it is back 10 s after the cutoff.

In the control the network does not fail.
"""

import time

from rig import CONTROL, promise
from rig.halls import Venue, cast_all, outcomes, review_all, wait_until

HOLDERS = 6

with Venue(9, 2, 3) as venue:
    first, links = venue.single(members=2 * HOLDERS + 3)
    venue.abort(first)
    venue.ok("new", "floor", "--after", "vote")
    (venue.dir / "floor/proxies.csv").write_text("id,holder\n" + "".join(f"{HOLDERS + n},{n}\n" for n in range(1, HOLDERS + 1)))
    round = venue.plan("floor", title="From the floor", close="in 120s", more=f'proxies = "proxies.csv"\nproxy_count = {HOLDERS}\nmost_proxies = 1')
    close, cutoff = (venue.times("floor")[name] / 1000 for name in ("close_ms", "cutoff_ms"))
    holders = [venue.in_hall(links[str(n)]) for n in range(1, HOLDERS + 1)]
    review_all(holders, "Yes")
    cast_all(holders)
    assert all(outcomes(holders))
    for holder in holders:
        holder.press("For number")
    review_all(holders, "No")
    assert time.time() < close - 20, "the set-up was too slow"

    wait_until(close - 10)
    if not CONTROL:
        venue.cut_hall()
    cast_all(holders)
    assert time.time() < close, "the casting was too slow"
    wait_until(cutoff + 10)
    if not CONTROL:
        venue.mend_hall()
    inputs = venue.await_seal(round)["inputs"]
    promise(inputs == 2 * HOLDERS, f"{inputs} of {2 * HOLDERS} ballots that were cast by the close were counted")
