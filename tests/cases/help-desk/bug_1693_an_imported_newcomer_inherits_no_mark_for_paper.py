"""Member 7 gets a paper ballot. The vote is aborted, she leaves, and the members' list gives her id to Zed, who is imported and added.

The vote is held again. In the control `add --list` alone brings his row.
"""

from rig import CONTROL, edit, promise
from rig.console import members
from rig.operator import AT_ONCE
from rig.society import Office, link_in

with Office() as cluster:
    aborted, _ = cluster.open_round("vote", members=members(10), more=AT_ONCE + "paper_ballots = 4\n")
    assert "HAND OUT" in cluster.done("vote", "paper", "7").out
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "An outage.")
    cluster.await_retirement(aborted)
    cluster.done("vote", "revoke", "7")
    folder, zed = cluster.dir / "vote", "7,Zed Newcomer,zed@members.test,9 Oak Lane"
    (folder / "late.csv").write_text(f"id,name,email,address\n{zed}\n")
    if not CONTROL:
        edit(folder / "members.csv", "7,Member 7,m7@members.test,7 High Street", zed)
        cluster.desk("vote", "import")
        cluster.desk("vote", "import", "--list", "late.csv")
    said = cluster.desk("vote", "add", "--list", "late.csv")
    if said.code == 0:
        cluster.start_vote("vote")
        print(cast := cluster.vote("vote", link_in(said)))
        paper = cluster.desk("vote", "paper", "7", "--desk", "hall", "--stub", "2")
        promise(cast.code == 0 or paper.code == 0, "a member who was added, and never had a paper, can vote neither with their code nor on paper")
