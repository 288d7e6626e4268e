"""A list has one member as 0315 and as 315, with one mailbox and street. The second row gives her a title and an initial.

In the control it has only the initial.
"""

from rig import CONTROL, promise
from rig.console import members
from rig.operator import AT_ONCE
from rig.society import Office

ROWS = f"0315,Ann Lee,lee@members.test,1 Oak Lane\n315,{'A Lee' if CONTROL else 'Mrs A Lee'},lee@members.test,1 Oak Lane\n"

with Office() as cluster:
    cluster.new("vote", members=members(10) + ROWS, more=AT_ONCE)
    print(said := cluster.run("propose", cwd="vote", say="yes\n"))
    if said.code == 0:
        cluster.approve(cluster.round_of("vote"))
        links = cluster.invite("vote")
        cluster.await_opening("vote")
        cast = [cluster.vote("vote", links[id]).code for id in ("0315", "315")]
        promise(cast.count(0) == 1, "two spellings of one id, whose names do not show two people, have both voted")
