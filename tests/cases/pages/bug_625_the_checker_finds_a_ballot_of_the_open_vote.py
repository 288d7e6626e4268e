"""A checker stays open from vote 1. A member casts in vote 2, and looks their number up. The control loads the checker again."""

from rig import CONTROL, promise
from rig.member import CHECKER, Hall

with Hall() as hall:
    links = hall.meeting()
    hall.call("Motion one")
    for member in "12":
        hall.phone(links[member]).cast("For").context.close()
    checker = hall.phone(CHECKER).sees("Motion one")
    hall.end_vote()
    hall.call("Motion two")
    phone = hall.phone(links["3"]).cast("Against")
    code = phone.page.locator(".code").inner_text()
    if CONTROL:
        checker.open(CHECKER).sees("Motion two")
    checker.page.fill("#number", phone.number())
    checker.press("Look it up")
    checker.shows(code, 15)
    print(said := checker.text())
    promise(code in said or "Motion one" in said, "the checker denies a confirmed ballot, and does not say that it looked in an earlier vote")
