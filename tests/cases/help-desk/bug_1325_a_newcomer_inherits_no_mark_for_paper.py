"""Member 7 gets a paper ballot. The vote is aborted, they leave, and a newcomer gets their id. The vote is held again.

In the control the newcomer has a fresh id.
"""

from rig import CONTROL, promise
from rig.console import members
from rig.office import merge_rows
from rig.operator import AT_ONCE
from rig.stories import Suspect

ID = "31" if CONTROL else "7"

with Suspect() as cluster:
    aborted, links = cluster.open_round("vote", members=members(10), more=AT_ONCE + "paper_ballots = 4\n")
    cluster.desk("vote", "paper", "7", "--desk", "hall", "--stub", "1")
    cluster.abort(aborted)
    cluster.desk("vote", "revoke", "7")
    (cluster.dir / "vote/late.csv").write_text(f"id,name,email,address\n{ID},Zed Newcomer,zed@members.test,9 Oak Lane\n")
    added = cluster.show("issuer", "add", "--list", "late.csv", "--out", "late", cwd="vote")
    if added.code == 0:
        [row] = merge_rows(cluster.dir / "vote/late")
        assert row["name"] == "Zed Newcomer", row
        cluster.start_vote("vote")
        print(cast := cluster.vote("vote", row["link"]))
        if cast.code:
            paper = cluster.show("issuer", "paper", ID, "--desk", "hall", "--stub", "2", cwd="vote")
            cluster.show("issuer", "reissue", ID, cwd="vote")
            promise(paper.code == 0, "a member who was added, and never had a paper, can vote neither with their code nor on paper")
