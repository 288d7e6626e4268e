"""A member's ballot counts in vote 1. The code is then replaced, and vote 2 opens. In the control the member did not vote."""

import re

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    hall.call("Motion one")
    voters = "23" if CONTROL else "12"
    for member in voters:
        hall.phone(links[member]).cast("For").context.close()
    assert hall.end_vote().code == 0
    hall.desk("reissue", "1")
    hall.call("Motion two")
    print(said := hall.phone(links["1"]).sees("replaced").text())
    denies = re.search(r"(nothing|no ballot) was accepted with it\.", said)
    promise(not (denies and "1" in voters), "a ballot of this code was counted, and the page says that nothing was accepted with it")
