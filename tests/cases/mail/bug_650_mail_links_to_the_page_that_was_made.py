"""After the pages are made, an officer saves another address for the ballot page, and neither proposes nor makes the
pages again. A clerk then resends a code. In the control, the officer saves another title."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    link = cluster.open_round("annual", members=members(10))[1]["3"]
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    console = Console(cluster)
    version = console.officer.ok("GET", "votes/annual")["settings"]["version"]
    draft = {"title": "A draft"} if CONTROL else {"ballot_page": "http://localhost:3/"}
    console.officer.ask("PUT", "votes/annual/settings", {"version": version, "edit": {"set": draft}})
    print(console.add("clerk").ask("POST", "votes/annual/desk/resend", {"id": "3"}))
    print("Pages shows:", [page["url"] for page in console.officer.ok("GET", "votes/annual")["pages"]])
    wrong = [mail.link.split("#")[0] for mail in smtp.mails if mail.link != link or "draft" in mail.subject]
    promise(not wrong, f"the member's link leads to {wrong}, for which no page was made")
