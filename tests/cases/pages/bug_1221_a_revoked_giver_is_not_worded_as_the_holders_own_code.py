"""A member gives a proxy, and is then revoked. The holder opens that member's ballot. In the control nobody is revoked."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    first, links = hall.single()
    hall.abort(first)
    hall.ok("new", "floor", "--after", "vote")
    (hall.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    hall.plan("floor", title="From the floor", more='proxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 1')
    if not CONTROL:
        hall.desk("revoke", "4")
    phone = hall.phone(links["1"]).sees("Review my ballot")
    phone.press("For number")
    told = phone.sees("Review my ballot" if CONTROL else "no longer works").text()
    promise("Your code" not in told, f"a holder whose own code works reads: {told}")
    phone.press("For yourself")
    phone.cast("Yes")
