"""A member presses Cast with no network, and the phone freezes the tab until the vote is over. In the control the tab goes on."""

from rig import CONTROL, promise, within
from rig.member import Hall

with Hall() as hall:
    _, links = hall.single(more='auto_extend = "off"')
    phone = hall.phone(links["1"]).review("Yes")
    phone.context.set_offline(True)
    phone.press("Cast my ballot")
    phone.wait(1)
    if not CONTROL:
        debugger = phone.context.new_cdp_session(phone.page)
        debugger.send("Debugger.enable")
        debugger.send("Debugger.pause")
        phone.wait(2)
    phone.context.set_offline(False)
    promise(within(15, lambda: hall.status("n0", "vote").get("inputs")), "a ballot that was cast in time never reaches the board")
