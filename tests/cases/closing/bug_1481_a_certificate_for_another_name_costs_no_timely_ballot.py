"""The nodes end TLS themselves. From 6 s before the close until 10 s after the cutoff they serve a certificate for another name.

A member casts before the close, and keeps trying. In the control the name stays right.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.certified import WithTls
from rig.operator import AT_ONCE
from rig.strangers import wait_until

with WithTls() as cluster, ThreadPoolExecutor() as pool:
    _, links = cluster.open_round("annual", cutoff="in 50s", more=AT_ONCE + 'auto_extend = "10m"\nclosing_period = "10s"\nlatest_cutoff = "in 1h"')
    close, cutoff = (cluster.times("annual")[it] / 1000 for it in ("close_ms", "cutoff_ms"))
    cluster.cast("annual", [links["1"], links["2"]])
    wait_until(close - 6)
    if not CONTROL:
        cluster.request("DNS:other.example")
        cluster.renew(close + 86400)
    assert time.time() < close - 2, "the set-up was too slow"
    member = pool.submit(cluster.vote, "annual", links["3"])
    wait_until(cutoff + 10)
    cluster.request("IP:127.0.0.1")
    cluster.renew(close + 86400)
    said = member.result()
    promise(said.code == 0, f"a ballot that was cast before the close is lost: {said}")
