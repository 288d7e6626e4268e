"""A member casts, and later opens their link while every node is down. In the control the nodes run."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    _, links = hall.single()
    phone = hall.phone(links["1"]).cast("Yes")
    for name in [] if CONTROL else list(hall.running):
        hall.stop(name)
    promise(phone.open(links["1"]).shows("Save my receipt", 30), f"the page shows nothing of the ballot: {phone.text()}")
