"""A vote is aborted, and its rerun is approved. A member comes before that opens. In the control it is open."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    first, links = hall.single()
    voter = hall.phone(links["1"]).cast("Yes")
    hall.abort(first)
    assert hall.run("finish", cwd="vote").code == 5
    for name in "record", "result":
        (hall.dir / "vote" / name).rename(hall.dir / f"aborted-{name}")
    hall.plan(title="Annual vote, second time", open="in 0s" if CONTROL else "in 10m")
    phones = [voter.open(links["1"]), hall.phone(links["2"])]
    are_told = [phone.shows("second time|held again|[Oo]pens on", 15) for phone in phones]
    for phone in phones:
        print(phone.text())
    promise(all(are_told), "a member who is early for a rerun reads that they have cast, or that voting is over, and nothing of the rerun")
