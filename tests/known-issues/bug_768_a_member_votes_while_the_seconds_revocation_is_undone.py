"""P249: the second issuer revokes member 9 by mistake, who can still vote. The first adds them, as help-desk.md says, and that
voids their letters before the second has done anything. The control leaves out the addition."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change, members
from rig.guards import open_with_two_issuers

with Cluster() as cluster:
    _, links = open_with_two_issuers(cluster, members=members(40), more="late_members = 10")
    print(change(cluster, "second", "revoke", "9"))
    if not CONTROL:
        print(cluster.run("issuer", "add", "9", cwd="first"))
    voted = cluster.vote("first", links["9"][0], "--and", links["9"][1])
    promise(voted.code == 0, f"the member does not vote as before: {voted}")
