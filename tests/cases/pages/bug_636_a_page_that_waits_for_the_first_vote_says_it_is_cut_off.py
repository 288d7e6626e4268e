"""A member waits for a meeting's first vote, and loses the network. The control waits for the second vote."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    phone = hall.phone(links["1"]).sees("not opened")
    if CONTROL:
        hall.call("Motion one")
        phone.cast("For")
    phone.wait(2)
    phone.context.set_offline(True)
    is_told = phone.shows("(?i)offline|connection|be reached|too few servers", 90)
    print(phone.text())
    promise(is_told, "after 90 s with no network, the page still promises that the ballot appears by itself")
