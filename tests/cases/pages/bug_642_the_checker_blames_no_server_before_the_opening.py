"""A member looks their number up before the opening, with every server up. In the control the vote is open."""

from rig import CONTROL, promise
from rig.member import CHECKER, Hall

with Hall() as hall:
    hall.single(open="in 0s" if CONTROL else "in 30m")
    checker = hall.phone(CHECKER)
    checker.wait(3)
    if checker.page.locator("#number").count():
        checker.page.fill("#number", "3")
        checker.press("Look it up")
        checker.sees("Go back")
    print(said := checker.text())
    promise("Too few servers" not in said, "every server answered, and the checker says that too few did")
