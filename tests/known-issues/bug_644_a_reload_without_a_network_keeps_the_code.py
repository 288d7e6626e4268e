"""A member reloads while the network is gone, and again when it is back. The control keeps its network."""

from rig import CONTROL, promise
from rig.member import Error, Hall

with Hall() as hall:
    links = hall.meeting()
    hall.call("Motion one")
    phone = hall.phone(links["1"]).review("For")
    phone.context.set_offline(not CONTROL)
    try:
        phone.page.reload()
    except Error:
        pass  # The browser shows its own page.
    phone.wait(1)
    phone.context.set_offline(False)
    phone.wait(2)
    phone.page.reload()
    phone.wait(3)
    print(said := phone.sees("Enter the code|Is this your number|my ballot").text())
    promise("Enter the code" not in said, "the reload has dropped the member's code and answers")
