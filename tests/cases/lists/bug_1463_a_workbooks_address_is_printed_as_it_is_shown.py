"""docs/lists.md: a list gives what a clean file would, or is refused with its line. Formats beyond zeros and fixed text are not accepted in an address.

A spreadsheet stores the typed house number 12/3 as a date, and 12 1/2 as a fraction, and shows both as they were typed.
The control has the same cells as text, which is what saving the sheet as CSV gives.
"""

import re
import zipfile

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.office import addresses
from rig.workbook import workbook

# What the sheet shows, what it stores, and the cell's format.
HOUSES = [("12/3", 46458, "d/m"), ("12 1/2", 12.5, "# ?/?"), ("4.10", 4.1, "0.00")]


def write_list(path, shown, stored, form):
    rows = [[f"M{n}", f"Member {n}", str(n), "High Street", "Town"] for n in range(1, 9)]
    rows[4][2] = shown if CONTROL else 777777
    workbook(path, {"Members": [["id", "name", "house number", "street", "town"], *rows]}, form)
    with zipfile.ZipFile(path) as book:
        parts = {name: book.read(name).decode() for name in book.namelist()}
    with zipfile.ZipFile(path, "w") as book:
        for name, text in parts.items():
            book.writestr(name, text.replace("<v>777777</v>", f"<v>{stored}</v>"))


verdicts = []
with Cluster() as cluster:
    for number, (shown, stored, form) in enumerate(HOUSES):
        vote = f"vote{number}"
        cluster.new(vote, more='members = "members.xlsx"\nmember_count = 8')
        (cluster.dir / vote / "members.csv").unlink()
        write_list(cluster.dir / vote / "members.xlsx", shown, stored, form)
        said = cluster.run("propose", cwd=vote, say="yes\n")
        if said.code:
            verdicts.append((not CONTROL and "line 6" in said.text, f"the list is refused without its line: {said}"))
            continue
        cluster.approve(re.search(r"^Round (\w{64})", said.out, re.M)[1])
        cluster.invite(vote)
        house = next(it for it in addresses(cluster.dir / vote / "letters") if it.startswith("Member 5\n")).splitlines()[1]
        verdicts.append((house == shown, f"the sheet shows {shown} High Street, and the code is posted to {house} High Street"))
promises(*verdicts)
