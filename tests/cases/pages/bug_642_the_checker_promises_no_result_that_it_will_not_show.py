"""A checker is open while a meeting's vote ends. The control presses the button."""

from rig import CONTROL, promise
from rig.member import CHECKER, Hall

with Hall() as hall:
    links = hall.meeting()
    hall.call("Motion one")
    for member in "12":
        hall.phone(links[member]).cast("For").context.close()
    checker = hall.phone(CHECKER).sees("Motion one")
    assert hall.end_vote().code == 0
    if CONTROL:
        checker.press("Look for the result")
    has_result = checker.shows("Carried", 35)
    print(said := checker.text())
    promise(has_result or "by itself" not in said, "the checker says that the result appears by itself, and it does not")
