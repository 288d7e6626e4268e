"""A server drops a ballot in the mix, and is blamed. Prometheus scrapes five seconds after the result.

In the control two servers keep no copy of the record, so the round is not retired.
"""

import re
import subprocess
import time

from rig import CONTROL, program, promise, until
from rig.operator import Bodies

with Bodies() as cluster:
    for name in ["n2", "n3"] * CONTROL:
        settings = cluster.dir / name / "node.toml"
        settings.write_text(settings.read_text().replace("mirror = true", "mirror = false"))
        cluster.stop(name)
        cluster.start(name)
    cluster.stop("n0")
    liar = [program("parmix-liar"), "n0", "--as", "drop", "--clock-offset-file", "clock"]
    cluster.running["n0"] = subprocess.Popen(liar, cwd=cluster.dir, stderr=subprocess.DEVNULL, start_new_session=True)
    until("the liar to start", lambda: cluster.get("n0", "/healthz"))
    cluster.hold("vote")
    assert cluster.status("n1", "vote")["blamed"]
    time.sleep(5)
    metrics = cluster.get("n1", "/metrics").decode()
    promise(re.search(r"^parmix_blamed_servers\S* 1", metrics, re.M), "a server is blamed, and ServerBlamed has nothing to fire on")
