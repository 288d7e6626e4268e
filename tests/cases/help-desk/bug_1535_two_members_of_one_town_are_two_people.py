"""The ids 1 and 01 have two names and two mailboxes. The list has no streets, but a column of towns.

In the control they live in two towns.
"""

from rig import CONTROL, promise
from rig.office import shown
from rig.society import Office

with Office() as cluster:
    rows = f"1,Ann Lee,ann@members.test,Oslo\n01,Bo Berg,bo@members.test,{'Bergen' if CONTROL else 'Oslo'}\n"
    rows += "".join(f"{n},Member {n},m{n}@members.test,Oslo\n" for n in range(2, 12))
    cluster.new("annual", members="id,name,email,town\n" + rows)
    said, is_shown = shown(cluster, "annual")
    print(said)
    promise(is_shown, "two rows with two names, which share neither mailbox nor address, were refused")
