"""P72, member.md: a member who is early for a meeting is told that votes are to come. The control has a later single vote."""

import re

from rig import CONTROL, promise, until
from rig.console import members
from rig.member import PAGES, Hall


def finished_vote(hall):
    hall.members(4)
    (hall.dir / "vote/members.csv").write_text(members(4))
    hall.plan(close="in 40s", more="closing_period = \"4s\"\nauto_extend = \"off\"")
    links = hall.invite("vote")
    hall.cast("vote", [links["1"], links["2"]])
    hall.ok("finish", cwd="vote")
    return links


def meeting_after(hall):
    hall.ok("new", "congress", "--meeting", "--after", "vote")
    file = hall.dir / "congress/round.toml"
    kept = "".join(re.findall(r"^(?:register|federation) *=.*\n", file.read_text(), re.M))
    file.write_text(f"""{kept}title = "Congress"\nopen = "in 1s"\nclose = "in 2h"\nlowest_turnout = "100%"\n{PAGES}[series]\n""")
    hall.ok("propose", cwd="congress", say="yes\n")
    for name in hall.names:
        until("an approval", lambda name=name: hall.run("approve", name, say="yes\n").code == 0)


with Hall() as hall:
    links = finished_vote(hall)
    hall.plan("autumn", title="Congress", open="in 30m") if CONTROL else meeting_after(hall)
    phone = hall.phone(links["3"]).sees("Voting has closed")
    promise(phone.shows("to come|Keep this page open|Congress", 25), f"the page says nothing of the meeting: {phone.text()[:220]}")
