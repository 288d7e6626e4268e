"""One desk adds 2024-0315, and another 2024-315. Both confirm the id's shape. In the control one desk does both."""

import shutil
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.cluster import Cluster

with Cluster() as cluster:
    cluster.open_round("vote", more="late_members = 8")
    shutil.copytree(cluster.dir / "vote", cluster.dir / "hall")
    cluster.ok("issuer", "add", "2024-0315", "--unusual-id", cwd="vote")
    said = cluster.run("issuer", "add", "2024-315", "--unusual-id", cwd="vote" if CONTROL else "hall")
    promise(said.code != 0, "2024-0315 gets a second code as 2024-315")

    def add(desk, id):
        return cluster.run("issuer", "add", id, "--unusual-id", cwd=desk).code

    for pair in ("2025-0007", "2025-7"), ("A01B02", "A1B2"), ("M0400", "400"):
        with ThreadPoolExecutor() as pool:
            added = [code == 0 for code in pool.map(add, ["vote", "hall"], pair)]
        can_vote = ["has not voted" in cluster.run("issuer", "look-up", id, cwd="vote").out for id in pair]
        promise(sum(added) == 1 and can_vote == added, f"of {pair} at once, {added} have a code, and {can_vote} a vote")
