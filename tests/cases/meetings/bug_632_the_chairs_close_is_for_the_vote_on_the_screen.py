"""The chair's screen is cut off while it shows vote 1, and a spare machine calls vote 2. The chair's press on Close then arrives.

In the control the chair presses nothing.
"""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    chair, _ = hall.console()
    hall.call("Motion one")
    chair.sees("Close the vote")
    chair.page.get_by_label("I mean to close it all the same").check()
    held = []
    chair.page.route("**/api/**", lambda route: held.append(route))
    if not CONTROL:
        chair.press("Close the vote")
    hall.end_vote()
    hall.call("Motion two")
    phone = hall.phone(links["1"]).sees("Motion two.*Review my ballot")
    assert "Motion two" not in chair.text()
    for route in list(held):
        route.continue_()
    is_cut_short = phone.shows("closing this vote|Voting has closed", 15)
    print(phone.text())
    promise(not is_cut_short, "a press on Close under vote 1 closed vote 2")
