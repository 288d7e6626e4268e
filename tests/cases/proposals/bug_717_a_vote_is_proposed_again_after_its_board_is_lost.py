"""Three nodes of five are restored at once before the letters, and the board is lost for good.

The organiser changes a time and proposes again, as organiser.md says. In the control one node is restored.
"""

import shutil

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

LOST = ["n0"] if CONTROL else ["n0", "n1", "n2"]

with Bodies() as cluster:

    def has_key():
        return all(cluster.get(name, cluster.path("vote") + "/v1/key") for name in cluster.names)

    cluster.new("vote", open="in 2h", cutoff="in 3h", more='approve_by = "in 1h"')
    first = cluster.propose("vote")
    cluster.approve(first)
    until("the key", has_key)
    for name in LOST:
        cluster.stop(name)
        shutil.rmtree(cluster.dir / name)
        assert cluster.restore(name, first).code == 0
    for name in LOST:
        cluster.start(name)
    until("the board's fate", lambda: (b"ready\n" if CONTROL else b"Waiting will not help") in cluster.ask("n3", "/readyz")[1])

    plan = cluster.dir / "vote/round.toml"
    plan.write_text(plan.read_text().replace("in 3h", "in 4h"))
    round = cluster.propose("vote")
    for name in cluster.names:
        said = cluster.run("approve", name, "--round", round, say="yes\n")
        if "--remove --unfinished" in said.err:
            cluster.ok("retire", name, "--round", first, "--remove", "--unfinished")
            said = cluster.run("approve", name, "--round", round, say="yes\n")
        promise(said.code == 0, f"the new proposal cannot be approved: {said}")
    promise(within(30, has_key), f"all have approved, on the lost board: {cluster.run('status', cwd='vote')}")
