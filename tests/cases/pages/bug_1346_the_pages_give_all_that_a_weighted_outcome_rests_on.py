"""Savers and Staff count alike, a borrower has three votes, and an open trust ten. The vote is aborted once, since only two borrowers vote.

In the rerun, the motion has its majority among the borrowers, and lacks it in all. A poll's winner by weight has fewer ballots.
"""

import re

from rig import promises
from rig.results import Votes, audit_saved, browser, shows
from rig.society import HEAD, society

RULE = "more than half of the votes in Borrowers and at least 2/3 of the votes"
TAIL = """[[question]]
title = "Venue"
options = ["Town", "Coast"]
[constituency.Borrowers]
weight = 3
[constituency.Trust]
weight = 10
open = true
"""
ROLL = society() + "21,The Trust,trust@members.test,1 Hall Road,Trust\n"


def whole_text(page):
    page.evaluate("document.querySelectorAll('details').forEach(it => it.open = true)")
    return " ".join(page.locator("body").inner_text().split())


with Votes() as cluster, browser() as page:
    cluster.new("agm", members=ROLL, fewest=3, more=HEAD, tail=TAIL)
    cluster.edit("agm", "more than half of the votes", RULE)
    cluster.approve(cluster.propose("agm"))
    links = cluster.invite("agm")

    def cast(ids, motion, venue):
        for id in ids:
            said = cluster.vote("agm", links[str(id)], "--answer", venue, answer=motion)
            assert said.code == 0, said

    cluster.wait_open("agm")
    cast(range(1, 11), "Yes", "Town")
    cluster.close("agm")
    first_page = cluster.public_page("agm")
    assert cluster.run("finish", cwd="agm").code == 5
    for name in "record", "result":
        (cluster.dir / "agm" / name).rename(cluster.dir / name)

    cluster.edit("agm", 'cutoff = "in 1h"', 'cutoff = "in 3h"')
    cluster.approve(cluster.propose("agm"))
    cluster.wait_open("agm")
    cast([*range(1, 9), 17, 18], "No", "Town")
    cast([9, 10, 11, 21], "Yes", "Coast")
    cluster.close("agm", 11000)
    cluster.ok("finish", cwd="agm")

    page.goto(first_page)
    leads_on = shows(page, "It is held again", 20)
    aborted = whole_text(page)
    page.goto(cluster.public_page("agm"))
    assert shows(page, "Rejected online")
    leads_back = shows(page, "takes the place of one that was called off", 20)
    public = whole_text(page)
    audit_saved(page, cluster.dir / "agm/pages/audit.html", cluster.dir / "agm/record")
    audit = whole_text(page)
    print(aborted, public, audit, sep="\n\n")

    short = "Too few ballots were cast in Borrowers to keep them secret: 2, where the rules need 3"
    figures = [
        r"Met\. In favour: 9 of 9\.",
        r"Not met\. In favour: 19 of 29\. It needed 20",
        r"Town 10 34\.5% Coast 19 65\.5%",
        r"Savers, Staff\. Entitled: 12\. Votes for each ballot: 1\. Valid ballots: 10\. Yes 0; No 10",
        r"Trust\. Entitled: 1\. Votes for each ballot: 10\.",
    ]
    promises(
        (short in aborted, "the public page does not say which group was short"),
        (leads_on and leads_back, "the aborted round and its rerun do not lead to each other"),
        *((re.search(figure, text), f"the {name} page lacks {figure}") for figure in figures for name, text in (("public", public), ("audit", audit))),
        ("Too few voted in some" not in public, "two constituencies that count alike are said to have been too few"),
        ("not secret: Trust" in public and "crowd of about 1." not in public, "the open trust makes all voters look exposed"),
    )
