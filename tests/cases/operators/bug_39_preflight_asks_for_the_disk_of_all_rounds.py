"""Each round, however small, needs a little over 1 GiB. This disk has room for one, and not for two."""

import json
import subprocess
import tempfile

from rig import promise
from rig.cluster import Cluster

subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1800m", "tmpfs", tempfile.gettempdir()], check=True)


def grades_of_space(cluster):
    lines = map(json.loads, cluster.run("preflight", "n0", "--json").out.splitlines())
    return [line["grade"] for line in lines if line["check"] == "space"]


with Cluster() as cluster:
    cluster.open_round("first")
    assert grades_of_space(cluster) == ["ok"]
    cluster.open_round("second")
    promise(grades_of_space(cluster) == ["fail", "fail"], "preflight passes two rounds on a disk that has room for one")
