"""The node serves a good certificate, and one that is valid only from next month is put on its disk.

In the control the file is left alone.
"""

import re

from rig import CONTROL, promise
from rig.dated_tls import WithTls

with WithTls() as cluster:
    cluster.open_round("vote")
    if not CONTROL:
        cluster.issue(30, 120)
    line = re.search(r"^\S+\s+tls .*", cluster.run("preflight", "n0").out, re.M)[0]
    cluster.stop("n0")
    cluster.start_port("n0")
    print(line, "\nafter a restart:", cluster.ask("n0", "/readyz"))
    promise(line.startswith("ok") == CONTROL, f"the certificate on the disk is not valid for another month, and preflight says: {line}")
