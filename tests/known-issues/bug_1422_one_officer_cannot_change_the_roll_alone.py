"""K22. An officer asks to revoke a member, makes a second account, and confirms with it. In the control they confirm as themselves."""

from rig import CONTROL, promise
from rig.console import Console, change, members
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect() as cluster:
    _, links = cluster.open_round("annual", members=members(10), more=AT_ONCE)
    change(cluster, "annual", "look-up", "1")
    console = Console(cluster)
    ticket = console.officer.ok("POST", "votes/annual/desk/requests", {"kind": "revoke", "id": "5"})
    second = console.officer if CONTROL else console.add("deputy")
    print(second.ask("POST", f"votes/annual/desk/requests/{ticket['ticket']}", {}))
    promise(cluster.counts("annual", links["5"]), "one person has taken a member's vote away in the console")
