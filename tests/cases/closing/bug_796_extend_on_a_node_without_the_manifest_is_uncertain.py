"""A node is restored during a vote, and has not run since."""

import shutil

from rig import promise
from rig.operator import Bodies, utc

with Bodies() as cluster:
    round, _ = cluster.open_round("vote")
    cluster.stop("n0")
    shutil.rmtree(cluster.dir / "n0")
    assert cluster.restore("n0", round).code == 0
    for named in [], ["--round", round]:
        said = cluster.run("extend", "n0", *named, "--until", utc(cluster.times("vote")["cutoff_ms"] + 600_000))
        promise(said.code == 4 and "try again" in said.text, f"extend does not ask for another try: {said}")
