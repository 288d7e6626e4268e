"""The letters of `add --list --out` have each member's row on file. The control mends the address in the list, and fills the row in."""

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import Console, change
from rig.office import addresses, merge_rows

HEAD = "id,name,email,address,region\n"
MEMBERS = HEAD + "".join(f"{n},Member {n},m{n}@m.test,{n} High Street,{['Isles', 'North'][n % 2]}\n" for n in range(101, 141))
MORE = 'constituency_column = "region"\nlate_members = 20'

with Cluster() as cluster:
    _, links = cluster.open_round("annual", members=MEMBERS, more=MORE)
    folder = cluster.dir / "annual"
    change(cluster, "annual", "reissue", "140")  # waits for the desk to open
    def add(rows, out):
        (folder / "late.csv").write_text(HEAD + rows)
        print(cluster.ok("issuer", "add", "--list", "late.csv", "--out", out, cwd="annual"))
        return addresses(folder / out)

    eve = "501,Eve,eve@m.test,1 Old Road,Isles\n"
    add(eve, "monday")
    console = Console(cluster)
    assert console.settle(console.add("clerk"), "annual", kind="address", id="501", cells={"address": "2 New Road"}) == {"kind": "done"}
    # The guide says to keep adding to one list.
    tuesday = add((eve.replace("1 Old", "2 New") if CONTROL else eve) + "502,Fay,fay@m.test,5 Elm Road,North\n", "tuesday")
    works = cluster.vote("annual", merge_rows(folder / "tuesday")[0]["link"]).code == 0
    # "One who is added again after a revocation keeps the cells that are left empty."
    change(cluster, "annual", "revoke", "105")
    again = add("105,Member 105,,105 High Street,North\n" if CONTROL else "105,Member 105,,,North\n", "again")
    promises(
        ("2 New Road" in tuesday[0], f"2 New Road is on file, and Eve's code (it votes: {works}) goes to {tuesday[0]!r}"),
        ("105 High Street" in again[0], f"105 High Street is on file, and the letter goes to {again[0]!r}"),
    )
