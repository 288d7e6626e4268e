"""The nodes end TLS themselves. Their certificates expire 6 s before the close, and are renewed 10 s after the cutoff.

A member casts 4 s before the close, and keeps trying. Ten minutes of allowance are left. In the control nothing expires.
With --nginx the same certificates expire in deploy/nginx.conf, and the servers wait.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise
from rig.certified import WithTls
from rig.operator import AT_ONCE
from rig.strangers import wait_until

NGINX = "--nginx" in sys.argv

with WithTls(NGINX) as cluster, ThreadPoolExecutor() as pool:
    _, links = cluster.open_round("annual", cutoff="in 50s", more=AT_ONCE + 'auto_extend = "10m"\nclosing_period = "10s"\nlatest_cutoff = "in 1h"')
    close, cutoff = (cluster.times("annual")[it] / 1000 for it in ("close_ms", "cutoff_ms"))
    cluster.cast("annual", [links["1"], links["2"]])
    cluster.renew(close + 86400 if CONTROL else close - 6)
    assert time.time() < close - 7, "the set-up was too slow"
    wait_until(close - 4)
    member = pool.submit(cluster.vote, "annual", links["3"])
    wait_until(close)
    ready = cluster.ask("n0", "/readyz")
    wait_until(cutoff + 10)
    cluster.renew(close + 86400)
    said = member.result()
    moved = cluster.status("n0", "annual")["cutoff_ms"] / 1000 - cutoff
    promise(CONTROL or NGINX or b"no valid TLS certificate" in ready[1], f"with a lapsed certificate, /readyz said {ready}")
    promise(said.code == 0, f"a ballot that was cast 4 s before the close is lost. The cutoff moved by {moved:.0f} s, and /readyz said {ready}: {said}")
