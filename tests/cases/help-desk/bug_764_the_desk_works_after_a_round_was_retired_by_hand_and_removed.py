"""Two servers keep no copy of the record, so the board never retires the key. Each body follows the guide: it retires the round
by hand with the record, and removes it. The desk must still answer, and `forget` must offer to destroy it.

In the control all servers keep a copy.
"""

import time

from rig import CONTROL, edit, promises
from rig.life import Life

with Life() as cluster:
    for name in [] if CONTROL else ["n2", "n3"]:
        cluster.stop(name)
        edit(cluster.dir / name / "node.toml", "mirror = true", "mirror = false")
        cluster.start(name)
    round, links = cluster.open_round("vote", cutoff="in 40s", more='approve_by = "in 0s"')
    cluster.cast("vote", [links["1"], links["2"], links["3"]])
    cluster.ok("finish", cwd="vote")
    time.sleep(8)
    for name in cluster.names:
        cluster.ok("retire", name, "--round", round, "--record", "vote/record")
        cluster.ok("retire", name, "--round", round, "--remove")
    time.sleep(7)
    began = time.monotonic()
    found = cluster.attempt(200, "issuer", "look-up", "5", cwd="vote")
    print(f"after {time.monotonic() - began:.0f} s:", found)
    for _ in "the letters", "the desk":
        print(cluster.run("forget", cwd="vote", say="yes\n"))
    promises(
        (found.code == 0, "the desk can look nobody up"),
        (not (cluster.dir / "vote/pseudonyms.secret").exists(), "forget keeps the desk, as if a vote were under way"),
    )
