"""A member gets a paper ballot for a meeting's first motion, and opens their link. In the control they vote online."""

from rig import CONTROL, member, promise
from rig.member import Hall

with Hall() as hall:
    member.PAGES += "paper_ballots = 2\n"
    links = hall.meeting()
    hall.call("Motion one")
    CONTROL or hall.desk("paper", "1")
    phone = hall.phone(links["1"])
    print(told := (phone.cast("For") if CONTROL else phone.sees("on paper")).text())
    hall.end_vote()
    hall.call("Motion two")
    phone.sees("Motion two").cast("For")
    promise(
        "Keep this page open" in told, 'the page says "This code no longer works" and "You cannot be given a new code", and not that it serves the next motion'
    )
