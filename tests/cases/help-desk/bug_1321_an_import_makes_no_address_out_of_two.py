"""A member moves from Leeds to York, and then to another street in Leeds. Each new export is imported. In the control the
second move is to Hull."""

from rig import CONTROL, promise
from rig.console import change
from rig.office import addresses
from rig.operator import AT_ONCE, Bodies
from rig.stores import import_rows, table

HEADINGS = ["id", "name", "street", "town", "postcode"]
HOMES = [["3 High Street", "Leeds", "LS3 1AA"], ["2 Mill Road", "York", "YO1 7HH"], ["9 Park Lane", "Hull" if CONTROL else "Leeds", "LS9 4QQ"]]


def export(home):
    return [[str(n), f"Member {n}", *(home if n == 3 else [f"{n} High Street", "Leeds", f"LS{n} 1AA"])] for n in range(1, 11)]


with Bodies() as cluster:
    cluster.open_round("a", members=table(HEADINGS, export(HOMES[0])), more=AT_ONCE + 'address_columns = ["street", "town", "postcode"]\n')
    change(cluster, "a", "resume")
    for home in HOMES[1:]:
        print(import_rows(cluster, "a", HEADINGS, export(home)))
    said = cluster.run("issuer", "reissue", "3", "--out", "new", cwd="a")
    print(said)
    for address in addresses(cluster.dir / "a/new"):
        promise(address.split("\n")[1:] in HOMES, f"the new code's letter goes to {address!r}, which no list has ever had")
