"""Q17, member.md: "If a vote is called off, no ballot in it counts, even one with a receipt." A member votes, and the vote is aborted and held again.
Their page shows them the rerun. Later they open their link again while no server answers. In the control the servers answer.
"""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    first, links = hall.single()
    page = hall.dir / "vote/pages/ballot.html"
    hosted = page.read_bytes()
    phone = hall.phone(links["1"]).cast("Yes")
    hall.abort(first)
    hall.plan(close="in 2h")
    page.write_bytes(hosted)  # Q45: a later vote needs no new pages.
    phone.open(links["1"]).sees("Review my ballot").sees("called off")
    hall.freeze([] if CONTROL else hall.names)
    is_shown = phone.open(links["1"]).shows("The ballot went into the box", 25)
    said = phone.text()
    hall.thaw(hall.names)
    promise(not is_shown or "called off" in said, f"the member has no ballot in the open vote, and the page says: {said}")
