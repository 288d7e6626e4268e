"""Eight members in a hall and eight at home have the ballot open in Chromium. The hall's network drops every packet from 25 s
before the close, and its members press Cast in time. Five of them have a network again 6 s before the cutoff, and three 7 s later.
No node has a fault, and all times are the defaults.

In the control nobody is at home, and the outage is the same. With `--at-once` the whole hall is back 2 s before the cutoff, and a
ballot is then lost only if its page happens to need longer than that to connect.
"""

import sys
import time

from rig import CONTROL, promise
from rig.halls import FAR, NEAR, Venue, cast_all, outcomes, review_all, wait_until

POINTS, AT_HOME = [NEAR] * 5 + [FAR] * 3, 0 if CONTROL else 8
BACK_S = {NEAR: -2, FAR: -2} if "--at-once" in sys.argv else {NEAR: -6, FAR: 1}

with Venue(9, 2, 3) as venue:
    round, links = venue.single(members=40, close="in 130s")
    links = list(links.values())
    close, cutoff = (venue.times("vote")[name] / 1000 for name in ("close_ms", "cutoff_ms"))
    hall = [venue.in_hall(links.pop(), point) for point in POINTS]
    home = [venue.phone(links.pop()) for _ in range(AT_HOME)]
    review_all(hall + home, "Yes")
    assert time.time() < close - 32, "the set-up was too slow"

    wait_until(close - 25)
    venue.cut_hall()
    wait_until(close - 15)
    cast_all(hall)
    wait_until(close - 6)
    cast_all(home)
    assert time.time() < close, "the casting was too slow"
    for point, back_s in BACK_S.items():
        wait_until(cutoff + back_s)
        venue.mend_hall(point)

    status = venue.await_seal(round)
    print(f"The final cutoff is {status['cutoff_ms'] / 1000 - cutoff:.1f} s after the planned one.")
    cast = outcomes(hall)
    print("In the hall:", cast, "At home:", outcomes(home))
    print(*venue.warnings("fallen silent", "get through again", "not well", "stood still", names=["n0"]), sep="\n")
    for phone in [phone for phone, is_cast in zip(hall, cast, strict=False) if not is_cast][:1]:
        print("A page says:", phone.text()[:200])
    lost = len(hall + home) - status["inputs"]
    promise(
        lost == 0,
        f"{lost} of the hall's {len(hall)} ballots, all cast by the close, were lost to an outage of 36 s at most. Its five missing members buy 22 minutes",
    )
