"""A member who was revoked by mistake is added again with the one field that the form asks for, their id.
In the control, the clerk types the whole row."""

from rig import CONTROL, promise
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, change, members, press, rows, set_up_mail
from rig.smtp import Smtp

ROW = {"id": "3", "name": "Member 3", "email": "m3@members.test", "address": "3 High Street"}

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=members(10))
    change(cluster, "annual", "revoke", "3")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    console = Console(cluster)
    clerk = console.add("clerk")
    desk = clerk.page(chromium, "desk/annual")
    desk.get_by_text("Someone was left off the roll").click()
    for heading in ROW if CONTROL else ["id"]:
        desk.get_by_label(heading, exact=True).fill(ROW[heading])
    press(desk, "Add to the roll")
    page = console.officer.page(chromium, "desk/annual")
    press(page, "Confirm")
    with page.expect_response("**/resend") as sent:
        press(page, "Send them their code")

    on_file = clerk.ok("POST", "votes/annual/desk/search", {"words": "3"})[0]["cells"]
    letters = [row for path in cluster.dir.glob("annual/letters-by-post-*/credentials.csv") for row in rows(path)]
    print(sent.value.json(), "Letters for the post:", [(row["id"], row["name"], row["address"]) for row in letters])
    promise(on_file == list(ROW.values()) and smtp.to(ROW["email"]), f"no mail went, and the row on file is now {on_file}")
