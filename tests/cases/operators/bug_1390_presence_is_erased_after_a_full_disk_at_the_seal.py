"""Five members have their ballots open. The disk with a server's files of the round is full at the seal, and has room 5 s later.

In the control it is never full.
"""

import time

from rig import CONTROL, promise, until, within
from rig.disk import Disk
from rig.operator import AT_ONCE
from rig.presence import presence, tell
from rig.stories import Suspect

with Suspect() as cluster:
    round, links = cluster.open_round("vote", more=AT_ONCE + 'auto_extend = "60s"\n', cutoff="in 45s")
    cluster.await_opening("vote")
    cluster.cast("vote", [links[id] for id in "123"])
    cluster.stop("n0")
    disk = Disk(cluster.dir / "n0/rounds" / round / "journal")
    cluster.start("n0")
    cluster.await_readiness()
    note = cluster.dir / "n0/rounds" / round / "journal/presence"

    def is_saved():
        for id in "45678":
            tell(cluster, "n0", cluster.path("vote"), presence(round, links[id]), "127.0.0.1")
        return note.exists() and note.stat().st_size > 4

    until("the presences to be saved", is_saved, 40, 1)
    if not CONTROL:
        disk.fill()
    until("the seal", lambda: cluster.status("n1", "vote").get("phase") not in (None, "intake"))
    time.sleep(5)
    disk.free()
    cluster.await_retirement(round)
    time.sleep(10)
    print([line[-200:] for line in cluster.log("n0").splitlines() if "WARN" in line or "ERROR" in line][-8:])
    left = note.read_bytes() if note.exists() else b""
    cluster.stop("n0")
    cluster.start("n0")
    print("A restart erases them:", bool(within(15, lambda: not note.exists() or note.stat().st_size <= 4)))
    promise(len(left) <= 4, f"after the result and the key's retirement, the server still has {int.from_bytes(left[:4], 'little')} members' presences")
