"""A workbook's second sheet has 200 members, under another heading for their ids. The console must count them, or say
that they are left out. In the control, all are on one sheet."""

import re

from rig import CONTROL, promise, until
from rig.chromium import open_chromium
from rig.cluster import Cluster
from rig.console import Console, press, shown
from rig.workbook import workbook

with Cluster() as cluster, open_chromium() as chromium:
    people = [[f"M{number}", f"Member {number}", f"m{number}@members.test"] for number in range(1, 501)]
    sheets = {"Members": [["id", "name", "email"], *people[: 500 if CONTROL else 300]]}
    if not CONTROL:
        sheets["Retired"] = [["Member no", "name", "email"], *people[300:]]
    workbook(cluster.dir / "list.xlsx", sheets)
    officer = Console(cluster).officer
    vote = officer.ok("POST", "votes", {"title": "Annual", "is_meeting": False})
    page = officer.page(chromium, f"vote/{vote}/members")
    page.get_by_label("The list of members").set_input_files(cluster.dir / "list.xlsx")
    page.get_by_label("How many members?").fill("500" if CONTROL else "300")
    press(page, "Check the list")
    until("the check", lambda: officer.ask("GET", f"votes/{vote}/jobs/check")[0] == 200)
    job = officer.follow(vote, "check")
    page.wait_for_timeout(3000)
    said = shown(page)
    print("The job's remarks:", job["remarks"])
    print("The page:", [line for line in said.split("\n") if re.search("members$|problem|left out|Retired", line)])
    promise(
        "500 members" in said or "No problem" not in said or re.search("left out|Retired", said),
        "the page says 300 members and no problem, and does not name the sheet whose 200 members are left out",
    )
