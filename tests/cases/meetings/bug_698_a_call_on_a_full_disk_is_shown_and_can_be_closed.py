"""The console's disk is full when the chair calls a vote. In the control it has room."""

from rig import CONTROL, promises, until, within
from rig.console import Console
from rig.disk import Disk
from rig.member import Hall

VOTE = {"title": "Motion one", "question": [{"title": "Motion one", "options": ["Yes", "No"]}]}

with Hall() as hall:
    hall.meeting()
    disk = Disk(hall.dir / "vote", hall.dir / "console")
    chair = Console(hall).add("chair", "chair")
    CONTROL or disk.fill()
    def call():
        return chair.ask("POST", "votes/vote/meeting/call", {"vote": VOTE, "seconds": 300})
    print("the call:", called := until("an answer", lambda: ((it := call())[0] == 200 or "space" in str(it) or "disk" in str(it)) and it))
    is_open = within(10, lambda: "has not voted" in hall.run("issuer", "look-up", 1, cwd="vote").text)
    print("the screens:", screen := chair.ask("GET", "votes/vote/meeting"))
    promises(
        (called[0] == 200 or not is_open, "the chair is told that the call has failed, and the vote is open"),
        (screen[0] == 200 or not is_open, "neither the chair's screen nor the projector can show the open vote, so it has no Close button"),
    )
