"""A member with a paper ballot is revoked by mistake after an abort. That is noticed once the rerun is approved.

In the control it is noticed before.
"""

from rig import CONTROL, promise
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    aborted, links = cluster.open_round("vote", more=AT_ONCE + "paper_ballots = 4\n")
    cluster.ok("issuer", "paper", "7", cwd="vote")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "An outage.")
    cluster.await_retirement(aborted)
    cluster.ok("issuer", "revoke", "7", cwd="vote")
    if CONTROL:
        added = cluster.run("issuer", "add", "7", cwd="vote")
    cluster.approve(cluster.propose("vote"))
    cluster.cast("vote", [links["1"]])
    if not CONTROL:
        added = cluster.run("issuer", "add", "7", cwd="vote")
    print("add:", str(added)[:300])
    promise(added.code == 0, "the member cannot be added again, and the rerun has neither a code nor a mark for them")
    promise("on paper" in cluster.ok("issuer", "look-up", "7", cwd="vote").out, "the mark has not followed the member")
    voted = cluster.vote("vote", added.out.split("Link")[1].split()[0])
    promise(voted.code != 0 and "paper" in voted.text, f"the member has a paper, and votes online too: {voted}")
    cluster.close("vote")
    promise("Marked as voting on paper: 1 member" in cluster.ok("finish", cwd="vote").text, "the record lacks the mark")
