"""core-4a. A meeting has held six votes. Each node is then restored and approves the series, each once all nodes are ready again.

In the control the operators also wait until the restored node has all the files, which nothing tells them to do.
"""

import shutil

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    series, links = cluster.open_meeting("congress", members=3)
    register, rounds, too_soon = cluster.register("congress"), [], []
    for number in range(1, 7):
        rounds.append(cluster.hold("congress", f"Motion {number}", links))
        cluster.ok("chair", "result", cwd="congress/chair")
    kept = cluster.dir / "congress/chair/votes"
    blobs = {(round, blob.name) for n, round in enumerate(rounds, 1) for blob in (kept / f"{n}/record/blobs").iterdir()}
    def lacks(name):
        return {(round, blob) for round, blob in blobs if not (cluster.dir / name / "rounds" / round / "data/blobs" / blob).exists()}
    until("every copy", lambda: not any(map(lacks, cluster.names)))
    cluster.await_standing(register, rounds[-1], "retired")

    for name in cluster.names:
        cluster.lose_disk(name)
        cluster.approve_series(series, [name])
        cluster.await_board(register)
        if not within(60, lambda: all(cluster.get(other, "/readyz") for other in cluster.names)):
            break
        if CONTROL:
            until("its copy", lambda name=name: not lacks(name))
        print(f"{name} is ready, and lacks {len(lacks(name))} of {len(blobs)} blobs")
        too_soon += [name] * (name in cluster.server_names and 2 * len(lacks(name)) > len(blobs))

    lost = sorted({rounds.index(round) + 1 for round, _ in set.intersection(*map(lacks, cluster.names))})
    promise(not lost, f"no node has the record of the votes {lost} any more")
    promise(not too_soon, f"{too_soon} said that they were ready while they lacked most of the records")
    assert name == cluster.names[-1], f"{name} never got ready"
    shutil.rmtree(kept)
    for number in range(1, 7):
        promise(cluster.attempt(60, "chair", "result", number, cwd="congress/chair").code == 0, f"vote {number} cannot be verified")
