"""Q13, and a shared computer. A holder casts a proxy's ballot while no server answers, and leaves. The member who gave the proxy then types their own code.
The page must not tell them that they pressed Cast, and offer the holder's answers as theirs. In the control they use another computer.
"""

from rig import CONTROL, promise
from rig.member import BALLOT, Hall, Phone


def enter(computer, code):
    computer.sees("Enter the code").page.fill("#link", code)
    computer.press("Continue")
    return computer


with Hall() as hall:
    first, _ = hall.single(members=8)
    hall.abort(first)
    hall.ok("new", "floor", "--after", "vote")
    (hall.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    hall.plan("floor", title="From the floor", more='proxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 1')
    codes = {row["id"]: row["code"] for row in hall.letters()}
    holder = enter(hall.phone(BALLOT), codes["1"]).cast("Yes")
    holder.press("For number")
    holder.review("No")
    for name in hall.names:
        hall.stop(name)
    holder.press("Cast my ballot")
    holder.sees("Casting your ballot").page.close()
    for name in hall.names:
        hall.start(name)
    giver = enter(hall.phone(BALLOT) if CONTROL else Phone(holder.context, BALLOT), codes["4"])
    said = giver.sees("Review my ballot|earlier ballot").text()
    promise("You pressed" not in said, f"a member who has pressed nothing is told: {said}")
