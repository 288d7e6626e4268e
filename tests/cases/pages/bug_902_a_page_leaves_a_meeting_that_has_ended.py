"""A page sits through a meeting's vote, and so never reads the agenda. Then the bodies end the meeting."""

from rig import promise
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    phone = hall.phone(links["1"]).sees("has not opened yet")
    hall.call("Motion one")
    phone.cast("For")
    hall.phone(links["2"]).cast("For")
    hall.end_vote()
    phone.sees("Keep this page open").sees("Your ballot was counted")
    for name in hall.names[: hall.servers // 2 + 1]:
        hall.ok("end-series", name, say="yes\n")
    fresh = hall.phone(links["3"], locale="fr-FR")
    are_told = [phone.shows("The meeting is over", 45), fresh.shows("L’assemblée est terminée")]
    print(phone.text(), fresh.text(), sep="\n")
    promise(all(are_told) and "Keep this page open" not in phone.text(), f"a page stays in a meeting that has ended: {are_told}")
