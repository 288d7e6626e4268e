"""An auditor gives the Python verifier the vote's folder, which holds a right record. The control names the record."""

import subprocess

from rig import CONTROL, ROOT, promise
from rig.results import Votes

with Votes() as cluster:
    cluster.hold("vote", [["Yes"]] * 3)
    folder = cluster.dir / ("vote/record" if CONTROL else "vote")
    print("parmix verify: exit", cluster.run("verify", folder).code)
    promise(subprocess.run([ROOT / "verifier/verify", folder]).returncode != 3, "a folder that holds a right record is called WRONG")
