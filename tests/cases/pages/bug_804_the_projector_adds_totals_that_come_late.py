"""P41, P208: the chair writes totals.toml once the vote is counted. The control writes it while the vote is open."""

import re

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    chair, projector = hall.console()
    round = hall.chair("call", "Motion one", "--carried-by", "more than half of the votes")
    while round.code:
        round = hall.chair("call", "Motion one", "--carried-by", "more than half of the votes")
    round = re.search(r"Round (\w{64})", round.text)[1]
    totals = f'round = "{round}"\n[[totals]]\nfrom = "meeting"\nquestion = 1\nballots = 2\nvotes = {{ Against = 2 }}\n'
    file = hall.dir / "vote/chair/totals.toml"
    for id in "12":
        hall.phone(links[id]).cast("For").context.close()
    if CONTROL:
        file.write_text(totals)
    chair.press("Close the vote")
    projector.sees("Verified")
    if not CONTROL:
        file.write_text(totals)
    is_right = projector.shows("Lost", 60) and chair.shows("Lost", 60)
    promise(is_right, "2 are for and 2 against, and a screen does not say that the motion is lost")
