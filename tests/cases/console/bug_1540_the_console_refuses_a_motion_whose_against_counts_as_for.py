"""Q34, bug 920's kind. The chair types the options Against and For, in that order, and ticks the box below them. Three vote Against and one For.

In the control the order is For, Against.
"""

from rig import CONTROL, promise, until
from rig.member import Hall

with Hall() as hall:
    links = hall.meeting()
    chair, projector = hall.console()
    chair.sees("The next vote").wait(1)
    chair.page.get_by_label("The question").first.fill("Sell the hall")
    chair.page.locator("textarea:visible").first.fill("For\nAgainst" if CONTROL else "Against\nFor")
    chair.page.get_by_label("I have checked").check()
    chair.page.get_by_role("button", name="Call the vote").click()
    chair.sees("Close the vote|would count as|Against.{0,80}carries")
    print(chair.text()[-500:])
    if "Close the vote" in chair.text():
        folder = "vote/chair/votes/1"
        until("the vote's folder", (hall.dir / folder / "manifest.json").exists)
        for link, answer in zip(links.values(), ["Against"] * 3 + ["For"], strict=True):
            assert (said := hall.vote(folder, link, answer=answer)).code == 0, said
        chair.wait(1)
        chair.press("Close the vote")
        print(projector.sees("Verified").text())
        promise("Carried" not in projector.text(), f"three voted Against and one For, and the projector says: {projector.text()}")
