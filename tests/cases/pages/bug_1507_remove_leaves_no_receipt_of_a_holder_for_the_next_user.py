"""A holder types their code on a shared computer, casts their own ballot and a proxy's, and presses "Remove my link and receipt from this browser".
The browser must then keep no ballot or receipt of theirs. In the control they cast only their own.
"""

from rig import CONTROL, promise
from rig.member import BALLOT, Hall

with Hall() as hall:
    first, _ = hall.single(members=8)
    hall.abort(first)
    hall.ok("new", "floor", "--after", "vote")
    (hall.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    hall.plan("floor", title="From the floor", more='proxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 1')
    code = next(row["code"] for row in hall.letters() if row["id"] == "1")
    computer = hall.phone(BALLOT).sees("Enter the code")
    computer.page.fill("#link", code)
    computer.press("Continue")
    computer.cast("Yes")
    if not CONTROL:
        computer.press("For number")
        computer.cast("No")
    computer.press("Remove my link and receipt")
    left = computer.sees("Enter the code").page.evaluate("Object.keys(localStorage)")
    promise(not left, f"the browser still keeps {sorted(name.split('/', 2)[2] for name in left)}")
