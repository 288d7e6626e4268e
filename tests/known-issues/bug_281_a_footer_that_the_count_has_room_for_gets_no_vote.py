"""An export has lost its last member, and ends in a footer. The count is that of the membership system.
In the control no member is lost."""

from rig import CONTROL, promise
from rig.cluster import Cluster

with Cluster() as cluster:
    rows = "".join(f"{number},Member {number}\n" for number in range(1, 21 if CONTROL else 20))
    cluster.new("vote", members=f"id,name\n{rows}2027,Annual Register\n", more="member_count = 20")
    print(said := cluster.run("propose", cwd="vote", say="yes\n"))
    promise(said.code != 0, "a footer is on the roll, in a member's place")
