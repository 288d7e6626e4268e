"""The board stops before a vote's close, and comes back after it. In the control it does not stop."""

import re

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    _, projector = hall.console()
    early, late = hall.phone(links["1"]), hall.phone(links["2"])
    hall.call("Motion one", "45s")
    early.cast("For")
    late.review("Against")
    stopped = [] if CONTROL else ["n3", "n4"]
    left_s = int(re.search(r"0:(\d\d)", projector.sees(r"Closes in\W+0:\d\d").text().split("Closes in")[1])[1])
    hall.freeze(stopped)
    projector.wait(left_s + 18)
    print(said := projector.text())
    hall.thaw(stopped)
    if "Cast my ballot" in late.text():
        late.press("Cast my ballot")
    is_taken = late.shows("Your ballot is cast", 10)
    print(projector.text())
    promise(not (is_taken and re.search(r"Closed\.|Counting", said)), "the projector said closed and counting, and a ballot that was cast after that got in")
