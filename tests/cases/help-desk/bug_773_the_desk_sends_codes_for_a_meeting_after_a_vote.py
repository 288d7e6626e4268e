"""The desk sends codes for a meeting on an earlier vote's letters. In the control the meeting has its own."""

import re

from rig import CONTROL, promises, until
from rig.console import members, set_up_mail
from rig.member import PAGES, Hall
from rig.smtp import Smtp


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
    if CONTROL:
        hall.meeting()
        (hall.dir / "vote/members.csv").write_text(members(4))
    else:
        finished_vote(hall)
        meeting_after(hall)
    smtp = Smtp()
    set_up_mail(hall, "vote")
    hall.desk("reissue", "4")
    before = hall.run("mail", "--again", "4", cwd="vote")
    until("the call", lambda: hall.run("chair", "call", "Amendment 4", cwd=("vote" if CONTROL else "congress") + "/chair").code == 0)
    hall.ok("mail", "--again", "4", cwd="vote")
    promises(
        (before.code == 0, f"the old code is void, the meeting is sitting, and the new code cannot be sent: {before}"),
        (smtp.mails[-1].subject != "Amendment 4", "during a motion the mail is for that motion, and for five minutes"),
    )
