"""Every body has approved a round. The organiser's key proposes another in its place, which no body approves. The control proposes nothing."""

from rig import CONTROL, promise, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.new("vote", open="in 2h", cutoff="in 3h", more=AT_ONCE)
    cluster.approve(round := cluster.propose("vote"))
    cluster.invite("vote")
    if not CONTROL:
        cluster.new("other", members=11, open="in 2h", cutoff="in 3h", more=AT_ONCE)
        print(cluster.run("propose", "--replaces", round, cwd="other", say="yes\nyes\n"))
    is_off = within(15, lambda: cluster.status("n0", "vote").get("standing") != "approved")
    promise(not is_off, f"no body has agreed, and the round is {cluster.status('n0', 'vote').get('standing')}")
