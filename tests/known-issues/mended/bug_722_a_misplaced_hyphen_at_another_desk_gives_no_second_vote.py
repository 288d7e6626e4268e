"""One desk adds 1234-5678, and another 12345-678. Then the slip comes first. In the control the second desk leaves the hyphen out."""

import shutil

from rig import CONTROL, promise
from rig.cluster import Cluster

IDS = [f"1000-{it}" for it in range(5660, 5680)] + ["s2-19", "s14-5"]

with Cluster() as cluster:
    cluster.open_round("vote", members="id,name\n" + "".join(f"{it},Member {it}\n" for it in IDS), more="late_members = 9")
    shutil.copytree(cluster.dir / "vote", cluster.dir / "hall")
    for first, second in ("1234-5678", "12345-678"), ("87654-321", "8765-4321"):
        cluster.ok("issuer", "add", first, cwd="vote")
        print(said := cluster.run("issuer", "add", second.replace("-", "") if CONTROL else second, "--unusual-id", cwd="hall"))
        promise(said.code == 3 and "may be the same person" in str(said), f"{second} is not refused beside {first}")

    # Members have both these layouts, so these are two people, and each desk finds both.
    cluster.ok("issuer", "add", "s1-23", "s12-3", cwd="vote")
    cluster.ok("issuer", "reissue", "s1-23", "s12-3", cwd="hall")
