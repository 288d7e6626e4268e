"""A removal is confirmed while two of five nodes are paused. The clerk sees that it was the wrong member, and takes it back. The nodes return.

Another is confirmed while so many are paused that it is never sent. That one can still be taken back.
"""

from rig import promise, promises, until
from rig.console import Console, members, shown
from rig.member import Hall

REQUESTS = "votes/vote/desk/requests"

with Hall() as hall:
    _, links = hall.open_round("vote", members=members(5))
    hall.desk("reissue", "5")
    console = Console(hall)
    officer, clerk = console.officer, console.add("clerk")

    def confirm_removal(id):
        path = f"{REQUESTS}/" + clerk.ok("POST", REQUESTS, {"kind": "revoke", "id": id})["ticket"]
        assert officer.ok("POST", path, {}) == {"kind": "uncertain"}
        return path

    hall.freeze(["n3", "n4"])
    sent = confirm_removal("1")
    page = clerk.page(hall.browser, "desk/vote")
    page.get_by_text("Remove from the roll: member 1").wait_for()
    card, (status, _) = shown(page), clerk.ask("DELETE", sent)
    hall.freeze(["n2"])
    unsent_status, _ = clerk.ask("DELETE", confirm_removal("2"))
    hall.thaw(["n2", "n3", "n4"])
    hall.cast("vote", [links["2"]])

    promises(
        (status != 200, "a removal that the servers hold is taken back, and logged as Declined"),
        ("cannot be taken back" in card and "Take it back" not in card, f"the clerk's card does not say that it was sent: {card!r}"),
        (unsent_status == 200, "a request that was never sent cannot be taken back"),
    )
    until("a certain answer", lambda: officer.ok("POST", sent, {}) == {"kind": "done"})
    promise(hall.vote("vote", links["1"]).code == 3 and not officer.ok("GET", "votes/vote/desk")["pending"], "a second confirmation does not settle it")
