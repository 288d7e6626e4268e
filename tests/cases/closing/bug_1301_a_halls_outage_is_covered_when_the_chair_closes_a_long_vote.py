"""A chair calls a vote `--for 3h`, to close it by hand. Ten members in the hall have it open in Chromium. The hall's network fails,
they press Cast, and the chair, who has a line of their own, closes the vote. The network is back 10 s after the cutoff.

In the control the vote is called `--for 1h`.
"""

import json
import time

from rig import CONTROL, promise
from rig.halls import Venue, cast_all, open_meeting, review_all, wait_until

with Venue(9, 2, 3) as venue:
    links = open_meeting(venue, 12)
    hall, presences = [venue.in_hall(link) for link in links[:10]], []
    for phone in hall:
        phone.page.on("request", lambda request: "/v1/presence" in request.url and presences.append(request.url))
    round = venue.call("Motion 1", "1h" if CONTROL else "3h")
    called = time.time()
    review_all(hall, "For")
    hall[0].wait(max(0, called + 22 - time.time()))
    print(f"The pages have sent {len(presences)} presences.")

    venue.cut_hall()
    cast_all(hall)
    closed = venue.chair("close", "--yes", "--json")
    assert closed.code == 0, closed
    close = json.loads(closed.out)["close_ms"] / 1000
    times = venue.of_round(round, "/v1/manifest")["times"]
    cutoff = close + (times["cutoff_ms"] - times["close_ms"]) / 1000
    print(f"All have pressed Cast, {close - time.time():.1f} s before the chair's close. The allowance is {times['auto_extend_ms'] // 1000} s.")
    wait_until(cutoff + 10)
    venue.mend_hall()

    status = venue.await_seal(round)
    print(f"The final cutoff is {status['cutoff_ms'] / 1000 - cutoff:.1f} s after the chair's. The round is {status['phase']}, with {status['inputs']} inputs.")
    hall[0].shows("Your ballot is cast|Voting has closed|called off", 40)
    print("A page says:", hall[0].text()[:200])
    promise(status["inputs"] == len(hall), f"{status['inputs']} of {len(hall)} ballots that were cast by the chair's close were counted")
