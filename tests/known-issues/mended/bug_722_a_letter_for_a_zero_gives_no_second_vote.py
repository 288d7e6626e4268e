"""P246, P247: one desk adds M0315, and another MO315 with the letter O. In the control one desk does both."""

from rig import CONTROL, promise
from rig.console import change
from rig.guards import link_in
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.open_round("vote", members="id,name\n" + "".join(f"M{n:04},Member {n}\n" for n in range(1, 41)), more=AT_ONCE + "late_members = 9\n")
    cluster.copy("vote", "hall")
    said = [change(cluster, "vote", "add", "M0315"), cluster.run("issuer", "add", "MO315", cwd="vote" if CONTROL else "hall")]
    print(*said, sep="\n")
    votes = [cluster.vote("vote", link_in(it)).code for it in said if it.code == 0]
    promise(votes.count(0) == 1, f"one late member has {votes.count(0)} receipts")
