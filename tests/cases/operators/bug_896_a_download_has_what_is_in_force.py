"""The desk replaces one code, removes a member and mends a name, and a correction changes the title. The officer says no to a
second mailing, and downloads the letters. In the control nothing changes, and nobody says no."""

import csv

from rig import CONTROL, promises, until
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, change, members, press, set_up_mail, shown
from rig.smtp import Smtp

with Cluster() as cluster, open_chromium() as chromium:
    cluster.open_round("annual", members=members(5).replace("m5@members.test", ""), open="in 10m", more='approve_by = "in 0s"')
    set_up_mail(cluster, "annual")
    smtp, officer = Smtp(), Console(cluster).officer
    assert officer.job("annual", "mail")["outcome"]["sent"] == 4
    page = officer.page(chromium, "vote/annual/codes")
    if not CONTROL:
        change(cluster, "annual", "reissue", "1")
        change(cluster, "annual", "revoke", "2")
        change(cluster, "annual", "amend", "3", "--set", "name=Mended")
        cluster.edit("annual", "Annual vote", "Corrected vote")
        cluster.approve(cluster.propose("annual"))
        until("the correction to begin", lambda: cluster.stage("annual"))
        press(page, "Send the codes")
        press(page, "No")
        page.get_by_role("button", name="Send the codes").wait_for()
    cluster.skip(700)
    until("the opening", lambda: cluster.stage("annual") == "intake")
    by_post = officer.ok("GET", "votes/annual/files/letters-by-post%2Fletters-00001.html").decode()
    listed = officer.ok("GET", "votes/annual/files/letters%2Fcredentials.csv").decode("utf-8-sig")
    rows = list(csv.DictReader(listed.splitlines()))
    promises(
        (CONTROL or "Corrected vote" in by_post, "the letter for the post is of the round that was replaced"),
        (len(rows) == (5 if CONTROL else 4) and (CONTROL or "Mended" in listed), f"the list is out of date: {[row['name'] for row in rows]}"),
        (all(cluster.vote("annual", row["link"]).code == 0 for row in rows), "the printer's list has a void code"),
        ("Not reached" in shown(page), "the no has erased the mailing's record"),
    )
