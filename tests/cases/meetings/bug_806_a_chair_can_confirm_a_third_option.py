"""P207, P286: the chair calls a motion with Yes, No and "Not sure". The control has For and Against in place of Yes and No."""

from rig import CONTROL, promise
from rig.member import Hall

with Hall() as hall:
    hall.meeting()
    chair, _ = hall.console()
    chair.page.get_by_label("The question", exact=True).fill("Motion one")
    chair.page.get_by_label("Options, one on each line").fill(("For\nAgainst" if CONTROL else "Yes\nNo") + "\nNot sure")
    box = chair.page.get_by_label("I have checked")
    for _ in range(2):
        if box.is_visible():
            box.check()
        chair.wait(2)
        chair.press("Call the vote")
        chair.shows("Vote 1: " + "|I have checked" * (not box.is_visible()), 60)
        if is_called := chair.shows("Vote 1: ", 6):
            break
    promise(is_called, "the call is refused until the box 'I have checked' is ticked, and that box is hidden")
