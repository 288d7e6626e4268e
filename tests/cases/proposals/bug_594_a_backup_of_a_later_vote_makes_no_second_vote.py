"""A later vote is approved. Its folder is put back from a backup of the day before, and the organiser postpones the vote.

Only one of the two rounds may be counted. The control keeps the folder.
"""

import shutil

from rig import CONTROL, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    _, links = cluster.hold("annual")
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    cluster.copy("autumn", "backup")
    cluster.approve(cluster.propose("autumn"))
    until("the vote to start", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    cluster.copy("autumn", "as-first-proposed")

    if not CONTROL:
        shutil.rmtree(cluster.dir / "autumn")
        cluster.copy("backup", "autumn")
    plan = cluster.dir / "autumn/round.toml"
    plan.write_text(plan.read_text().replace("in 2h", "in 4h").replace("in 3h", "in 5h"))
    review = cluster.run("propose", cwd="autumn", say="no\n")
    print("The review says:", [line for line in review.text.splitlines() if "replaces" in line or "WARNING" in line])
    if cluster.run("propose", cwd="autumn", say="yes\n").code == 0:
        cluster.approve(cluster.round_of("autumn"))
        until("the correction to start", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))

    counted = set()
    for folder, hour in ("as-first-proposed", 2), ("autumn", 4):
        cluster.skip(hour * 3600 + 100)
        if within(5, lambda folder=folder: cluster.vote(folder, links["1"], "--patience", 2).code == 0):
            cluster.close(folder, hour * 3600 + 3700)
            print(*cluster.ok("finish", cwd=folder).out.splitlines()[:3])
            counted.add(cluster.round_of(folder))
    assert counted
    promise(len(counted) == 1, "two rounds of one vote were counted")
