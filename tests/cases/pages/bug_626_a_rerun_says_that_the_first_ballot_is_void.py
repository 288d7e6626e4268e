"""A member casts, the vote is aborted, and the chair calls it again. In the control the first vote is counted."""

import re

from rig import CONTROL, promise
from rig.member import Hall, in_view

TOLD = r"(?i)called off|abort|cancel|not (be )?count|never (be )?(opened|counted)|void|vote again|held again"

with Hall() as hall:
    links = hall.meeting()
    first = hall.call("Motion three")
    phone = hall.phone(links["1"]).cast("For")
    hall.phone(links["2"]).cast("For").context.close()
    hall.end_vote() if CONTROL else hall.abort(first)
    is_counted = hall.chair("result").code == 0
    hall.let_all(lambda name: hall.status(name, "vote/chair/votes/1").get("phase") in ("published", "aborted"))
    phone.open(links["1"]).wait(5)
    print("after it:", between := in_view(phone))
    hall.call("Motion three")
    print("in the rerun:", rerun := phone.sees("Review my ballot").text())
    promise(is_counted or re.search(TOLD, rerun), "the rerun calls the aborted ballot cast and confirmed, and never says that it is void")
    promise(is_counted or re.search(TOLD, between), "a phone shows an aborted vote's green bar, and no word of the abort without scrolling")
