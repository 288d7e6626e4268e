"""A register's term has ended. (a) A server is restored. (b) Two bodies then remove the round and the register, as operator.md says,
and the others keep the record. In the control the term has not ended, and nobody removes the register."""

import time

from rig import CONTROL, DAY, promises, until, within
from rig.life import Life

with Life() as cluster:
    round, links = cluster.open_round("annual", more='approve_by = "in 0s"')
    cluster.cast("annual", list(links.values())[:3])
    cluster.close("annual")
    register = cluster.register("annual")
    cluster.await_standing(register, round, "retired")
    cluster.skip((300 if CONTROL else 370) * DAY)
    cluster.lose_disk("n0")
    time.sleep(12)
    is_falsely_ready = cluster.get("n0", "/readyz") and not cluster.get("n0", cluster.path("annual") + "/v1/result")
    cluster.ok("approve", "n0", "--round", register, say="yes\n")
    until("its record", lambda: cluster.get("n0", cluster.path("annual") + "/v1/record.tar"))
    for name in "n2", "n3":
        cluster.ok("retire", name, "--round", round, "--remove")
        if not CONTROL:  # The command's own clock is not moved, so it needs --unfinished here.
            cluster.ok("retire", name, "--round", register, "--remove", "--unfinished")
    time.sleep(12)
    is_ready = within(10, lambda: cluster.get("n1", "/readyz"))
    promises(
        (not is_falsely_ready, "the restored server says 'ready' without the record that it signed for, and never fetches it"),
        (is_ready, f"a node that only keeps last year's record is unready for good: {cluster.ask('n1', '/readyz')}"),
    )
