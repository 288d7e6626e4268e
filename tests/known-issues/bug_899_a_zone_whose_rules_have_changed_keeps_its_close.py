"""Norway has moved to UTC+5 since this program was built. In the control the machine's tzdata has that change."""

import os
import struct
from datetime import datetime, timedelta, timezone

from rig import CONTROL, promise
from rig.cluster import Cluster

# A zone in the format of RFC 8536, with one offset and no transitions.
RULES = b"TZif" + bytes(16) + struct.pack(">6I", 0, 0, 0, 0, 1, 4) + struct.pack(">iBB", 5 * 3600, 0, 0) + b"+05\0"

with Cluster() as cluster:
    if CONTROL:
        (cluster.dir / "zones/Europe").mkdir(parents=True)
        (cluster.dir / "zones/Europe/Oslo").write_bytes(RULES)
        (cluster.dir / "zones/tzdata.zi").write_text("# version 2099a\n")
        os.environ["TZDIR"] = str(cluster.dir / "zones")
    meant = (datetime.now(timezone(timedelta(hours=5))) + timedelta(days=2)).replace(hour=20, minute=0, second=0, microsecond=0)
    cluster.new("vote", cutoff=f"{meant:%Y-%m-%d %H:%M}[Europe/Oslo]")
    cluster.propose("vote")
    hours = (cluster.times("vote")["cutoff_ms"] / 1000 - meant.timestamp()) / 3600
    promise(abs(hours) < 0.5, f"the vote ends {hours:.0f} hours after the time that the organiser meant")
