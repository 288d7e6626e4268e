"""In a meeting, a holder casts the ballot of the member who gave them a proxy, and not their own. The chair calls the next vote.
In the control they cast their own too."""

import json

from rig import CONTROL, promise
from rig.halls import meeting_with_a_proxy
from rig.member import Hall

with Hall() as hall:
    links, call = meeting_with_a_proxy(hall)
    round = call("Motion 1")
    holder = hall.phone(links["1"])
    own = holder.number()
    if CONTROL:
        holder.cast("For")
    holder.sees("For number").press("For number")
    holder.cast("For")
    for member in "2356":
        hall.ok("submit", links[member], "--answer", "For", "--receipt", f"{member}.bin", "--url", hall.urls["n1"], "--round", round)
    hall.ok("chair", "close", cwd="floor/chair")
    hall.ok("chair", "result", cwd="floor/chair")
    call("Motion 2")
    told = holder.sees("Motion 2.*Review my ballot").text()

    nonce = json.loads(hall.get("n1", f"/v1/manifest?round={round}"))["nonce"]
    status, _ = hall.ask("n1", f"/rounds/{nonce[:16]}/v1/members/{own}")
    print(f"A look-up of the holder's own number in Motion 1 gives {status}. The page says: {told[:330]}")
    promise(status == 200 or "your ballot was cast and confirmed" not in told, "a member who has no ballot in the box reads that theirs was cast and confirmed")
