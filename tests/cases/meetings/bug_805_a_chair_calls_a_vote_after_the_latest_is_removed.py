"""P60, P207: the bodies remove a meeting's latest, finished vote. In the control they keep it."""

from rig import CONTROL, promise, until
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    round = hall.call("Motion one")
    for id in "12":
        hall.phone(links[id]).cast("For").context.close()
    assert hall.end_vote().code == 0
    for name in [] if CONTROL else hall.names:
        until("the removal", lambda name=name: hall.run("retire", name, "--round", round, "--remove", say="yes\n").code == 0)
    if not CONTROL:
        until("the nodes to drop it", lambda: not any(hall.status(name, "vote/chair/votes/1") for name in hall.names))
    chair, _ = hall.console()
    can_call = chair.shows("Call the vote", 20)
    print(chair.text()[:600])
    hall.call("Motion two")  # The command still can.
    promise(can_call, "the chair's screen has no form for the next vote, and says to try again later")
