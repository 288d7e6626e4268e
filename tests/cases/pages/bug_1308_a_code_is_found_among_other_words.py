"""A member pastes the mail's two lines, with the code in the second. In the control they paste the code alone."""

from rig import CONTROL, promise
from rig.member import BALLOT, Hall

with Hall() as hall:
    hall.single()
    phone = hall.phone(BALLOT)
    phone.page.get_by_role("textbox").fill(("" if CONTROL else f"Go to {BALLOT} and paste your code: ") + hall.letters()[0]["code"])
    phone.wait(1.2)
    phone.page.keyboard.press("Enter")
    promise(phone.shows("Review my ballot", 15), f"the code is refused: {phone.text()}")
