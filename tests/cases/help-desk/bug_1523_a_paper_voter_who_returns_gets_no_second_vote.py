"""Ann Lee has a paper ballot. After an abort she is revoked by mistake, and added again from a row with her middle initial.

The desk says to give her another id, and the clerk does. In the control the row has no initial.
"""

from rig import CONTROL, promise
from rig.console import members
from rig.operator import AT_ONCE
from rig.society import Office, link_in

NAME = "Ann Lee" if CONTROL else "Ann M. Lee"

with Office() as cluster:
    aborted, _ = cluster.open_round("vote", members=members(10).replace("Member 7", "Ann Lee"), more=AT_ONCE + "paper_ballots = 4\n")
    assert "HAND OUT" in cluster.done("vote", "paper", "7").out
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "An outage.")
    cluster.await_retirement(aborted)
    cluster.done("vote", "revoke", "7")
    for id in "7", "31":
        (cluster.dir / "vote/late.csv").write_text(f"id,name,email,address\n{id},{NAME},m7@members.test,7 High Street\n")
        said = cluster.desk("vote", "add", "--list", "late.csv")
        if "another id" not in said.text:
            break
    cluster.start_vote("vote")
    promise(said.code or cluster.vote("vote", link_in(said)).code, "a member with a paper ballot has voted online too, by the desk's own advice")
