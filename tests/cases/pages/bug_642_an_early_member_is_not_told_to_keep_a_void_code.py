"""A code is replaced before the opening, and the member opens the old link. The control opens the new one."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    _, links = hall.single(open="in 100s")
    new = hall.desk("reissue", "1")
    link = new if CONTROL else links["1"]
    phone = hall.phone(link)
    is_told = phone.shows("replaced|no longer works|new code", 15)
    print(phone.text())
    promise(link == new or is_told, "the page lets a member wait for the opening with a code that is void")
