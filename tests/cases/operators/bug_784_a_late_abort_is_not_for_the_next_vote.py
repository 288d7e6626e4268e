"""The bodies agree to abort the open vote. The last operator runs `abort` without --round, once the others have done it.

It must not sign, for good and with no word, a request to abort the later vote. The control names the round.
"""

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    round, _ = cluster.open_round("annual", more=AT_ONCE)
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    later = cluster.propose("autumn")
    cluster.approve(later)
    until("the key", lambda: cluster.get("n3", cluster.path("autumn") + "/v1/key"))
    for name in "n0", "n1", "n2":
        cluster.ok("abort", name, "--round", round, "--reason", "The annual vote has a mistake.")
    cluster.await_retirement(round)
    said = cluster.run("abort", "n3", *(["--round", round] if CONTROL else []), "--reason", "The annual vote has a mistake.")
    is_named = "autumn" in said.text or later[:12] in said.text
    promise(is_named or not cluster.status("n3", "autumn")["abort_requests"], f"n3 has asked to abort the autumn vote, and was told: {said}")
