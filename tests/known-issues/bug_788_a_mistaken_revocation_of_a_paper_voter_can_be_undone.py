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
    for command in ["look-up", "7"], ["paper", "7"], ["reissue", "7"], ["add", "7", "--other-person"]:
        print(command, str(cluster.run("issuer", *command, cwd="vote"))[:300])
    cluster.close("vote")
    print([line for line in cluster.run("finish", cwd="vote").text.splitlines() if "paper" in line or "members" in line])
    promise(added.code == 0, "the member cannot be added again, and the rerun has neither a code nor a mark for them")
