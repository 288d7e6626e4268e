"""A meeting's series is ended, and proposed again in the console. Its first vote is called. In the control the first series had no vote."""

from rig import CONTROL, edit, promise, until
from rig.console import Console
from rig.member import Hall

MEETING = "votes/vote/meeting"

with Hall() as hall:
    hall.meeting()
    officer = Console(hall).officer

    def call(title):
        vote = {"title": title, "question": [{"title": title, "options": ["Yes", "No"]}]}
        until("the call", lambda: officer.ask("POST", f"{MEETING}/call", {"vote": vote, "seconds": 6})[0] == 200, 60)
        until("the servers to list it", lambda: (officer.ok("GET", MEETING)["latest"] or {}).get("title") == title)
        return until("the count", lambda: ((it := officer.ok("GET", MEETING))["count"] or {}).get("state", "running") != "running" and it)

    CONTROL or call("Rehearsal")
    for name in hall.names[:3]:
        hall.ok("end-series", name, say="yes\n")
    edit(hall.dir / "vote/round.toml", "Annual congress", "The real congress")
    until("the proposal", lambda: officer.job("vote", "propose")["state"] == "done", 30)
    for name in hall.names:
        until(f"{name} to approve", lambda name=name: hall.run("approve", name, say="yes\n").code == 0, 30)
    sitting = call("Real motion")
    print(sitting["latest"]["title"], sitting["reports"], sitting["count"]["state"], sitting["count"]["error"])
    report = officer.ask("GET", f"{MEETING}/reports/1")[1]
    promise(
        b"Real motion" in report and b"Rehearsal" not in report, 'under "Vote 1: Real motion", the button "Vote 1" prints the report of the first series\' vote'
    )
