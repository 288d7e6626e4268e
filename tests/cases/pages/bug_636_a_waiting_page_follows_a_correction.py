"""A member waits for the opening, and the vote is put off by half an hour. The control opens the link again."""

import re

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    _, links = hall.single(open="in 45s")
    phone = hall.phone(links["1"]).sees("opens on")
    old_time = re.search(r"\d\d:\d\d", phone.text())[0]
    hall.plan(title="Postponed vote", open="in 30m")
    phone.wait(3)
    if CONTROL:
        phone.open(links["1"])
    phone.shows("Postponed vote", 100)
    print(said := phone.text())
    promise(old_time not in said, "a minute after the withdrawn round's opening, the page still announces it")
