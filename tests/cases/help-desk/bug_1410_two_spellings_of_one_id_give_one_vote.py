"""K10. Two branches' lists are joined. One member is in both, as 01041 and 1041, and one list writes "St" for "Street".

In the control both rows have the same cells.
"""

from rig import CONTROL, promise
from rig.operator import AT_ONCE
from rig.stories import Suspect

LIST = "id,name,address\n" + "".join(f"{n},Member {n},{n} Mill Road\n" for n in range(1, 9))
LIST += f"01041,Ann Lee,5 High Street\n1041,Ann Lee,5 High {'Street' if CONTROL else 'St'}\n"

with Suspect() as cluster:
    cluster.new("vote", members=LIST, more=AT_ONCE)
    said = cluster.run("propose", cwd="vote", say="yes\n")
    print(said.code, [line for line in said.text.splitlines() if "1041" in line])
    if said.code == 0:
        cluster.approve(cluster.round_of("vote"))
        links = cluster.invite("vote")
        cluster.await_opening("vote")
        promise(not all(cluster.counts("vote", links[id]) for id in ("01041", "1041")), "one member has two receipts")
