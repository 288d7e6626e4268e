"""A reissue reaches the board, and its command then fails to print the new code."""

import subprocess

from rig import promise
from rig.cluster import Cluster
from rig.console import members

with Cluster() as cluster, open("/dev/full", "w") as full:
    _, links = cluster.open_round("annual", members=members(10))
    assert subprocess.run([cluster.parmix, "issuer", "reissue", "3"], cwd=cluster.dir / "annual", stdout=full).returncode == 1
    print(said := cluster.ok("issuer", "resume", cwd="annual"))
    assert cluster.vote("annual", links["3"]).code == 3
    promise("NOTHING WAS VOIDED" not in said.text, "the member's letter is void, and `resume` says that nothing was")
