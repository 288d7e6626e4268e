"""The board stops before a vote's close, and comes back after it. In the control it does not stop."""

import re

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    _, projector = hall.console()
    early, late = hall.phone(links["1"]), hall.phone(links["2"])
    hall.call("Motion one", "25s")
    early.cast("For")
    late.review("Against")
    stopped = [] if CONTROL else ["n3", "n4"]
    hall.freeze(stopped)
    projector.sees(r"0:0[12]").wait(20)
    print(said := projector.text())
    hall.thaw(stopped)
    if "Cast my ballot" in late.text():
        late.press("Cast my ballot")
    is_taken = late.shows("Your ballot is cast", 10)
    print(projector.text())
    promise(not (is_taken and re.search(r"Closed\.|Counting", said)), "the projector said closed and counting, and a ballot that was cast after that got in")
