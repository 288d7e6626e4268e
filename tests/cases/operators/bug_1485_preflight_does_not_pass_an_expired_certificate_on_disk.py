"""`preflight` judges the node's certificate. The node serves a good one, and a slip puts last year's in its place on the disk.

The next reload or restart will take that one. In the control the file is left alone.
"""

import re

from rig import CONTROL, promise
from rig.dated_tls import WithTls

with WithTls() as cluster:
    cluster.open_round("vote")
    if not CONTROL:
        cluster.issue(-400, -310)
    line = re.search(r"^\S+\s+tls .*", cluster.run("preflight", "n0").out, re.M)[0]
    cluster.stop("n0")
    cluster.start_port("n0")
    print(line, "\nafter a restart:", cluster.ask("n0", "/readyz"))
    promise(line.startswith("ok") == CONTROL, f"the certificate on the disk has expired, and preflight says: {line}")
