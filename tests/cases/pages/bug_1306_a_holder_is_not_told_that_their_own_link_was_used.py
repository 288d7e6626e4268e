"""A holder reviews the ballot of the member who gave them a proxy. That member casts it first, with their own code, and the holder
then presses Cast. Nobody has used the holder's link. In the control that member casts nothing."""

from rig import CONTROL, promise
from rig.halls import meeting_with_a_proxy
from rig.member import Hall

with Hall() as hall:
    links, call = meeting_with_a_proxy(hall)
    round = call("Motion 1")
    holder = hall.phone(links["1"])
    holder.sees("Review my ballot").press("For number")
    holder.review("For").wait(1.2)
    if not CONTROL:
        hall.ok("submit", links["4"], "--answer", "Against", "--receipt", "4.bin", "--url", hall.urls["n1"], "--round", round)
    holder.press("Cast my ballot")
    told = holder.sees("Your ballot is cast|not cast").text()
    print("The page says:", told[:420])
    holder.press("For yourself")
    holder.cast("For")
    promise("Your link has already been used" not in told, "a holder whose link was unused, and still worked, reads that someone has cast a ballot with it")
