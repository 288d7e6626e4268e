"""The desk replaces one code, removes a member and mends a name. The officer then downloads the printer's list, and says
no to a second mailing. In the control the desk changes nothing, and nobody says no."""

import csv

from rig import CONTROL, promises
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, change, members, press, set_up_mail, shown
from rig.smtp import Smtp

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=members(5))
    set_up_mail(cluster, "annual")
    smtp, officer = Smtp(), Console(cluster).officer
    assert officer.job("annual", "mail")["outcome"]["sent"] == 5
    page = officer.page(chromium, "vote/annual/codes")
    if not CONTROL:
        change(cluster, "annual", "reissue", "1")
        change(cluster, "annual", "revoke", "2")
        change(cluster, "annual", "amend", "3", "--set", "name=Mended")
        press(page, "Send the codes")
        press(page, "No")
        page.get_by_role("button", name="Send the codes").wait_for()
    listed = officer.ok("GET", "votes/annual/files/letters%2Fcredentials.csv").decode("utf-8-sig")
    rows = list(csv.DictReader(listed.splitlines()))
    promises(
        (len(rows) == (5 if CONTROL else 4) and (CONTROL or "Mended" in listed), f"the list is out of date: {[row['name'] for row in rows]}"),
        (all(cluster.vote("annual", row["link"]).code == 0 for row in rows), "the printer's list has a void code"),
        ("Not reached" in shown(page), "the no has erased the mailing's record"),
    )
