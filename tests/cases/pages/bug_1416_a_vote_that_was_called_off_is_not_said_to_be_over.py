"""A page is open while its vote is aborted and held again. In the control the member had cast on it."""

from rig import CONTROL, promise, until
from rig.member import Hall

with Hall() as hall:
    round, links = hall.single(more='approve_by = "in 0s"')
    phone = hall.phone(links["1"]).sees("Review my ballot")
    if CONTROL:
        phone.cast("Yes")
    phone.context.set_offline(True)
    hall.abort(round)
    until("the abort", lambda: hall.stage("vote") == "aborted")
    hall.plan(title="Second try", close="in 2h", more='approve_by = "in 0s"')
    until("the rerun to open", lambda: hall.stage("vote") == "intake")
    phone.context.set_offline(False)
    phone.open(links["1"]).sees("Second try").sees("Review my ballot")
    promise(phone.shows("called off", 5), f"the page does not say that the first vote was called off: {phone.text()}")
