"""The desk in charge amends a street and a town, and is merged into its other copy. In the control the new ones are quite other names."""

from rig import CONTROL, promise
from rig.console import rows
from rig.operator import AT_ONCE
from rig.society import Office

NEW = {"5": ("town", "Lund" if CONTROL else "Håbo"), "6": ("address", "6 Elm Road" if CONTROL else "6 Parkhill Road")}
MEMBERS = "id,name,address,town\n" + "".join(f"{n},Member {n},{n} Park Hill Road,Habo\n" for n in range(1, 21))

with Office() as cluster:
    cluster.open_round("annual", members=MEMBERS, more=AT_ONCE)
    cluster.await_desk("annual")
    cluster.copy("annual", "hall")
    for id, (heading, cell) in NEW.items():
        cluster.done("hall", "amend", id, "--set", f"{heading}={cell}")
    merged = cluster.desk("annual", "merge", "../hall")
    cluster.desk("annual", "reissue", *NEW, "--out", "new-letters")
    letters = {row["id"]: row for row in rows(cluster.dir / "annual/new-letters/credentials.csv")}
    astray = {id: letters[id][heading] for id, (heading, cell) in NEW.items() if id in letters and letters[id][heading] != cell}
    promise(not astray, f"the merge (exit code {merged.code}) has dropped confirmed changes, and new codes go to the old addresses: {astray}")
