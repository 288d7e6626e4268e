"""Member 3 moves South. A correction makes only the first half of that move again, and a second one lists 3 in the South."""

from rig import promise, until
from rig.cluster import Cluster

REGIONS = 'constituency_column = "region"\nresults_by_constituency = true'


def members(moved):
    return "id,name,region\n" + "".join(f"{id},M,{'North' if id <= 10 and id != moved else 'South'}\n" for id in range(1, 21))


with Cluster() as cluster:

    def correct(folder, old, moved):
        cluster.new(folder, members=members(moved), more=REGIONS, tail=f'[[question]]\ntitle = "{folder}"\noptions = ["A", "B"]')
        round = cluster.propose(folder, "--replaces", old)
        cluster.approve(round)
        until("the key", lambda: all(cluster.get(name, cluster.path(folder) + "/v1/key") for name in cluster.names[:4]))
        return round

    first, _ = cluster.open_round("first", members=members(0), more=REGIONS)
    cluster.ok("issuer", "revoke", 3, "--to", "South", cwd="first")
    until("the move", lambda: cluster.run("issuer", "add", 3, "--constituency", "South", cwd="first").code == 0)
    second = correct("second", first, 0)
    for name in cluster.names[:3]:
        cluster.ok("abort", name, "--round", first, "--reason", "It is corrected.")
    until("every node to have done with it", lambda: all('"rivals":[]' in str(cluster.get(name, "/v1/rounds")) for name in cluster.names))
    cluster.ok("issuer", "revoke", 3, "--to", "South", cwd="second")
    correct("third", second, 3)
    assert "3 was revoked" in cluster.run("invite", cwd="third").text
    cluster.ok("issuer", "drop", 3, cwd="third")
    promise(cluster.run("invite", cwd="third").code == 0, "a change that was given up is still owed")
