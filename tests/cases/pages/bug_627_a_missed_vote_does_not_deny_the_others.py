"""A member's ballot counts in vote 1, and they miss vote 2. The meeting goes on. In the control they vote in both."""

import re

from rig import CONTROL, promise
from rig.member import Hall, in_view

with Hall() as hall:
    links = hall.meeting()
    phone, *others = [hall.phone(links[member]) for member in "123"]
    for title, voters in ("Motion one", [phone, others[0]]), ("Motion two", others + [phone] * CONTROL):
        hall.call(title)
        for voter in voters:
            voter.sees(f"{title} .*Review my ballot").cast("For")
        assert hall.end_vote().code == 0
    phone.sees("checked every step").wait(2)
    print(seen := in_view(phone))
    above_the_result = seen.split("The result")[0]
    denies = re.search("Voting is over|No ballot was cast with this link", above_the_result)
    is_clear = not denies or "Motion two" in above_the_result
    promise(is_clear, "between two votes the page says that voting is over and that the link cast nothing, and names no vote")
