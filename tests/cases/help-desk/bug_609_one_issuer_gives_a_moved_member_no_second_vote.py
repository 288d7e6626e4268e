"""Two issuers move two members. For each, one issuer runs `parmix issuer move`, and the other signs an addition in place of the move.

For member 1 that is the second issuer, and for member 2 the first. In the control both issuers run the command.
"""

import json

from rig import CONTROL, promise
from rig.guards import Guards, Issuer, link_in, open_with_two_issuers, slot_of

MEMBERS = "id,name,region\n" + "".join(f"{it},Member {it},{'North' if it <= 4 else 'Isles'}\n" for it in range(1, 9))

with Guards() as cluster:
    round, links = open_with_two_issuers(cluster, members=MEMBERS, more='constituency_column = "region"')
    cluster.await_standing(cluster.register("first"), round, "open")
    def move(folder, id):
        return cluster.run("issuer", "move", id, "--to", "Isles", "--patience", 10, cwd=folder)
    def vote(pair):
        return cluster.vote("first", pair[0], "--and", pair[1], "--patience", 10).code == 0

    def moved(folder, id):
        said = move(folder, id)
        print(f"{folder} moves {id}:", " ".join(line for line in str(said).splitlines() if not line.startswith("  ")))
        return link_in(said) if said.code == 0 else None

    first = moved("first", "1")
    new = {"1": (first, moved("second", "1") if CONTROL else Issuer(cluster, "second", 1).add("1", slot_of(first)))}

    # A free late slot of the Isles, beside the one that member 1 got.
    parts = json.loads((cluster.dir / "first/manifest.json").read_text())["form"]["constituencies"]
    starts = {8, 8 + parts[0]["late_members"]}
    free = slot_of(first) + (1 if slot_of(first) in starts else -1)
    first = moved("first", "2") if CONTROL else Issuer(cluster, "first", 0).add("2", free)
    new["2"] = (first, moved("second", "2"))

    # The new codes come first, so each move is complete before the old ones are tried.
    receipts = {id: (all(new[id]) and vote(new[id])) + vote(links[id]) for id in new}
    print("receipts:", receipts)
    assert all(vote(links[id]) for id in links if id not in new)
    cluster.close("first")
    end = cluster.run("finish", cwd="first")
    print("finish:", str(end)[:400])
    promise(max(receipts.values()) == 1, f"8 members have {6 + sum(receipts.values())} counted ballots")
