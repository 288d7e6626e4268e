"""The letters were made from a list of three columns. A later export of the same 250,000 members has the membership system's
other 61 columns too, and one new mailbox. That is as many new cells as seven more columns for 2.2 million members. It takes
some 8 GB of memory. The control's export has two more columns."""

import resource

from rig import CONTROL, promise
from rig.console import change
from rig.operator import AT_ONCE, Bodies
from rig.stores import import_rows, table

MEMBERS, MORE = 250_000, 2 if CONTROL else 61
HEADINGS = ["id", "name", "email"]
ROWS = [[str(n), f"Member {n}", f"m{n}@members.test"] for n in range(1, MEMBERS + 1)]

with Bodies() as cluster:
    cluster.new("a", members=table(HEADINGS, ROWS), fewest=1000, more=AT_ONCE + "printed_letters = false\n")
    cluster.approve(cluster.propose("a"))
    cluster.invite("a")
    change(cluster, "a", "resume")
    ROWS[6][2] = "new7@members.test"
    cells = ",".join(["no"] * MORE)
    said = import_rows(cluster, "a", HEADINGS + [f"field {n}" for n in range(MORE)], [[*row, cells] for row in ROWS])
    print(f"[exit {said.code}] {said.text[-300:]}")
    print(f"Its peak was {resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss >> 10} MiB.")
    promise(said.code == 0, f"after its yes, the import fails: {said.text.split('Type yes:')[-1].strip()}")
