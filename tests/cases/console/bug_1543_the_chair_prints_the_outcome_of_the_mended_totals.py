"""Bug 1340's kind. Online 4 are for and 3 against, and 5 more against in the room. The officer's first file of totals has a slip, which is then mended.

In the control the first file is right.
"""

from rig import CONTROL, promises
from rig.member import CONSOLE, Hall, Phone

TIMES = 'approve_by = "in 0s"\nchair_closes_from = "in 20s"\nchair_notice = "2s"\nclosing_period = "4s"'

with Hall() as hall:
    round, links = hall.single(members=20, more=TIMES)
    chair, projector = hall.console()
    for link, answer in zip(links.values(), ["Yes"] * 4 + ["No"] * 3, strict=False):
        assert hall.vote("vote", link, answer=answer).code == 0
    chair.press("Close the vote")
    projector.sees("Verified.*Carried", 120)
    officer = Phone(chair.context, CONSOLE + "#/vote/vote/result")
    officer.press("Verify the result")
    officer.sees("Verified")

    def upload(ballots):
        text = f'round = "{round}"\n[[totals]]\nfrom = "meeting"\nquestion = 1\nballots = {ballots}\nvotes = {{ No = 5 }}\n'
        officer.page.locator("input[type=file]").first.set_input_files({"name": "totals.toml", "mimeType": "text/plain", "buffer": text.encode()})

    if not CONTROL:
        upload(50)
        projector.sees("cannot verify")
        officer.page.reload()
        officer.sees("Remove the totals")
    upload(5)
    officer.sees("Verified.*Lost")
    follows = projector.shows("Verified.*Lost", 30)
    with chair.context.expect_page() as opened:
        chair.page.get_by_role("link", name="Vote 1").click()
    opened.value.wait_for_load_state()
    report = " ".join(opened.value.inner_text("body").split()).split("Do you accept the agreement?")[1][:60]
    promises(
        (follows, f"the officer's screen says Verified and Lost, and the projector: {projector.text()}"),
        ("Lost" in report, f"the chair's report to print says: {report}"),
    )
