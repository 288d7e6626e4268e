"""The list for a reissue has the callers' ids and names. The control has only their ids."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import addresses, members, merge_rows

with Cluster() as cluster:
    _, links = cluster.open_round("vote", members=members())
    (cluster.dir / "vote/lost.csv").write_text("id\n1007\n1014\n" if CONTROL else "id,name\n1007,Name 1\n1014,Name 2\n")
    said = cluster.run("issuer", "reissue", "--list", "lost.csv", "--expect", 2, "--out", "again", cwd="vote", say="yes\n")
    print(said)
    if said.code != 0:
        assert not CONTROL, said
        promise(cluster.vote("vote", links["1007"]).code == 0, "the list was refused, but the old code is void")
    else:
        printed, rows = addresses(cluster.dir / "vote/again"), merge_rows(cluster.dir / "vote/again")
        promise(
            "1 High Street" in printed[0] and "1 High Street" in rows[0].values(),
            f"the old codes are void, the new letters go to {printed}, and the mail merge has only {list(rows[0])}",
        )
