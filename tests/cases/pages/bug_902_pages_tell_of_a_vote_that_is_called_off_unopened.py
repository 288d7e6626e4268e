"""A vote is aborted before it opens, and approved again. Then that is aborted once open, and two codes are voided before its rerun."""

from rig import promises
from rig.member import CHECKER, Hall

with Hall() as hall:
    first, links = hall.single(open="in 10m", more='approve_by = "in 0s"')
    waiting = hall.phone(links["1"]).sees("has not opened yet")
    hall.abort(first)
    french, checker = hall.phone(links["2"], locale="fr-FR"), hall.phone(CHECKER)
    unopened = [waiting.shows("called off before it opened", 90), french.shows("a été annulé"), checker.shows(r"\(called off\)")]

    second = hall.plan(title="Second try")
    waiting.sees("Review my ballot")
    hall.abort(second)
    hall.plan(title="Third try", open="in 10m", more='approve_by = "in 0s"')
    hall.desk("reissue", "3")
    hall.desk("revoke", "4")
    replaced, revoked, good = hall.phone(links["3"]), hall.phone(links["4"], locale="fr-FR"), hall.phone(links["5"])
    are_void = [replaced.shows("has been replaced"), revoked.shows("révoqué"), good.shows("held again: “Third try”")]
    for phone in french, checker, replaced, revoked, good:
        print(phone.text())
    promises(
        (all(unopened), f"a page promises a vote that was called off: {unopened}"),
        (all(are_void) and "vote again" not in replaced.text(), f"a void code is told to vote again: {are_void}"),
    )
