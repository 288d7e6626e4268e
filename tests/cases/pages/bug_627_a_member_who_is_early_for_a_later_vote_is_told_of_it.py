"""One vote is over, and a later one on the same letters is approved. A member comes before it opens. In the control it is open."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    _, links = hall.single(close="in 45s", more='closing_period = "5s"')
    voter = hall.phone(links["1"]).cast("Yes")
    hall.ok("finish", cwd="vote")
    hall.plan("autumn", title="Autumn vote", open="in 0s" if CONTROL else "in 10m")
    phones = [voter.open(links["1"]), hall.phone(links["2"])]
    are_told = [phone.shows("Autumn vote", 15) for phone in phones]
    for phone in phones:
        print(phone.text())
    promise(all(are_told), "a member who is early for the next vote reads that they have cast, or that voting is over, and nothing of that vote")
