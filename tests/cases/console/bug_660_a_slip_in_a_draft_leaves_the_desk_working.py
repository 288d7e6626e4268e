"""While the vote is open, an officer saves All settings with a misspelt setting. The console must refuse that, or go on serving
the clerks. In the control it is spelt rightly."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import Console, members

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    console = Console(cluster)
    officer, clerk = console.officer, console.add("clerk")
    settings = officer.ok("GET", "votes/annual")["settings"]
    text = ("printed_letters" if CONTROL else "printed_leters") + " = false\n" + settings["text"]
    print("Saving:", officer.ask("PUT", "votes/annual/settings", {"version": settings["version"], "edit": {"text": text}})[0])
    status, found = clerk.ask("POST", "votes/annual/desk/look-up", {"id": "3"})
    promise(status == 200, f"the draft was saved, and the clerk is told: {str(found)[:160]}")
