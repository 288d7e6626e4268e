"""A member is moved to another constituency, and opens their first link. In the control their code is only replaced."""

import re

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    hall.members(1)
    (hall.dir / "vote/members.csv").write_text("id,region\n" + "".join(f"{it},{'North' if it <= 4 else 'Isles'}\n" for it in range(1, 9)))
    hall.plan(more='constituency_column = "region"')
    links = hall.invite("vote")
    hall.desk("reissue", "1") if CONTROL else hall.desk("move", "1", "--to", "Isles")
    print(told := hall.phone(links["1"]).sees("no longer works").text())
    promise(re.search("newer letter|new code|moved", told), 'a moved member reads "taken off the list of members", and nothing of their new code')
