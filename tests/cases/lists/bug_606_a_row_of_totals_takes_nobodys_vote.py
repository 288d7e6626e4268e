"""A desk's list ends with its total, which is also a member's number. The control has no such row."""

from rig import CONTROL, promise
from rig.cluster import Cluster

# The totals are 3, 4 and 5.
LISTS = {"revoke": [41, 57, 88], "reissue": [23, 35, 62, 79], "paper": [17, 29, 46, 71, 93]}

with Cluster() as cluster:
    _, links = cluster.open_round("vote", members=100, more="paper_ballots = 10")
    harmed = []
    for command, ids in LISTS.items():
        rows = "".join(f"{id},Member {id}\n" for id in ids) + ("" if CONTROL else f"{len(ids)},Total\n")
        (cluster.dir / "vote/list.csv").write_text("id,name\n" + rows)
        said = cluster.run("issuer", command, "--list", "list.csv", cwd="vote")
        print(said)
        assert said.code == 0 or not CONTROL, said
        voted = cluster.vote("vote", links[str(len(ids))])
        if voted.code != 0:
            harmed.append(f"after {command} --list, which ended with {said.code}, member {len(ids)} gets {voted}")
    promise(not harmed, "members who are in no list cannot vote:\n" + "\n".join(harmed))
