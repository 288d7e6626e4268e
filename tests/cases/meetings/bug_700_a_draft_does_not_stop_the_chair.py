"""An officer saves another quorum for an approved meeting, and proposes nothing. The chair then calls a motion. In the control nothing is saved."""

from rig import CONTROL, promise, until
from rig.member import CONSOLE, Hall

with Hall() as hall:
    hall.meeting(series='quorum = "2 members"')
    chair, _ = hall.console()
    if not CONTROL:
        chair.open(CONSOLE + "#/vote/vote/details").page.get_by_text("All settings", exact=True).click()
        source = chair.page.get_by_label("The file round.toml")
        source.fill(source.input_value().replace("2 members", "3 members"))
        chair.press("Save the file")
        until("the saved file", lambda: "3 members" in (hall.dir / "vote/round.toml").read_text())
    chair.open(CONSOLE + "#/chair/vote").page.get_by_label("The question", exact=True).fill("Motion one")
    chair.press("Call the vote")
    is_called = chair.shows("Close the vote", 15)
    print(chair.text())
    promise(is_called, "a draft that nobody approved stops every motion and election of the meeting")
