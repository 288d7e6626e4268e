"""The chair closes a vote that is announced and not yet open, with every node up. The control closes it once it is open."""

import time

from rig import CONTROL, promise
from rig.member import Hall

NO_ANSWER = 4

with Hall() as hall:
    hall.meeting(series='announce = "1m"')
    hall.call("Called by mistake", "5m")
    time.sleep(67 if CONTROL else 3)
    began = time.monotonic()
    print(said := hall.chair("close", "--yes"))
    print(f"It took {(took := time.monotonic() - began):.0f} s.")
    promise(said.code != NO_ANSWER, "every node is up, and the close ends with 'no node gave an answer'")
    promise(took < 20, "the close hangs until the opening")
