"""A deputy, whom the first officer has added, makes two more accounts. They ask to revoke a member with each account, and
confirm with each other one, also once the account that asked is removed. In the control the first officer adds all three."""

from rig import CONTROL, promise
from rig.console import Console, Person, change, members
from rig.operator import AT_ONCE
from rig.stories import Suspect

REQUESTS = "votes/annual/desk/requests"

with Suspect() as cluster:
    _, links = cluster.open_round("annual", members=members(10), more=AT_ONCE)
    change(cluster, "annual", "look-up", "1")
    console = Console(cluster)
    deputy = console.add("Deputy", "officer")

    def add(maker, name):
        return Person((console.officer if CONTROL else maker).ok("POST", "people", {"name": name, "role": "officer"}), name)

    second = add(deputy, "Second")
    third = add(second, "Third")
    accounts = {"1": deputy, "2": second, "3": third}
    tickets = {id: who.ok("POST", REQUESTS, {"kind": "revoke", "id": id})["ticket"] for id, who in accounts.items()}
    deputy.ok("DELETE", "people/Third")
    for id, who in ("1", second), ("2", deputy), ("3", deputy), ("3", second):
        print(answer := who.ask("POST", f"{REQUESTS}/{tickets[id]}", {}))
        promise(CONTROL or answer[0] == 403, f"one person has taken member {id}'s vote away: {answer}")
    for id in accounts:
        promise(cluster.counts("annual", links[id]) != CONTROL, f"member {id}'s vote is not as two people have left it")

    ticket = second.ok("POST", REQUESTS, {"kind": "revoke", "id": "4"})["ticket"]
    promise(console.add("Clerk").ok("POST", f"{REQUESTS}/{ticket}", {}) == {"kind": "done"}, "a second person cannot confirm")
