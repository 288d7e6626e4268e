"""A candidate has withdrawn. A holder goes from their own ballot to the one that they hold, while one server leaves the withdrawal
out of its look-ups. In the control it tells the truth."""

from rig import CONTROL, promise, until
from rig.member import Hall

ELECTION = '[[question]]\ntitle = "Who should chair?"\noptions = ["Ann", "Bo", "Cy"]\nseats = 1\n'

with Hall() as hall:
    first, links = hall.single()
    hall.abort(first)
    hall.ok("new", "floor", "--after", "vote")
    (hall.dir / "floor/proxies.csv").write_text("id,holder\n4,1\n")
    hall.plan("floor", more='proxies = "proxies.csv"\nproxy_count = 1\nmost_proxies = 1', questions=ELECTION)
    until("the withdrawal", lambda: hall.run("withdraw", "Cy", cwd="floor", say="yes\n").code == 0, 60)
    until("every node to show it", lambda: all(hall.status(name, "floor").get("withdrawn") for name in hall.names))
    phone = hall.phone(links["1"]).sees("Withdrew")
    liar = []

    def deny(route):
        server = route.request.url.split("/")[2]
        liar.extend([server] * (not liar))
        response = route.fetch()
        lie = {"withdrawn": []} if server in liar and not CONTROL else {}
        route.fulfill(response=response, json=response.json() | lie)

    phone.page.route("**/v1/members/*", deny)
    phone.press("For number")
    until("the look-up of the giver", lambda: (phone.wait(0.1), liar)[1])
    phone.sees("Review my ballot")
    is_offered = phone.page.get_by_role("radio", name="Cy", exact=True).is_enabled()
    promise(not is_offered, "the ballot that a holder casts for another offers a candidate who has withdrawn")
