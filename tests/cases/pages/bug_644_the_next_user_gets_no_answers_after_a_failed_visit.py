"""P72, P334. On a shared device a member ticks an answer, and leaves. The next user enters the page's address while the network
is gone, and again when it is back. Nobody reloads. The control keeps its network."""

from rig import CONTROL, promise
from rig.member import BALLOT, Error, Hall

with Hall() as hall:
    _, links = hall.single()
    phone = hall.phone(links["1"]).review("No")
    # As once the page's five minutes in the cache are over.
    phone.context.new_cdp_session(phone.page).send("Network.clearBrowserCache")
    phone.context.set_offline(not CONTROL)
    try:
        phone.page.goto(BALLOT)
    except Error:
        pass  # The browser shows its own page.
    phone.wait(1)
    phone.context.set_offline(False)
    phone.wait(2)
    phone.page.goto(BALLOT)
    phone.sees("Enter the code|Is this your number")
    if "Is this your number" in phone.text():
        phone.press("Yes")
        is_ticked = phone.sees("Review my ballot").page.get_by_role("radio", name="No", exact=True).is_checked()
        promise(False, f"the next user has the last member's code. Their answer is still ticked: {is_ticked}")
