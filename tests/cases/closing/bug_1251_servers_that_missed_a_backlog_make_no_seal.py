"""A listed sender tells two of the four servers of a backlog, and then stands still. The other two, of which one may be a liar and the other
was down, would be enough for the seal. Later the sender says that the backlog is over. In the control it tells all four.
"""

import time
import urllib.request

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.stop_all()
    for name in cluster.names:
        settings = cluster.dir / name / "node.toml"
        text = settings.read_text()
        text += "" if "\n[port]" in text else "\n[port]\n"
        settings.write_text(text.replace("\n[port]", '\n[port]\nbundles_from = ["127.0.0.1/32"]'))
        cluster.start(name)
    _, links = cluster.open_round("vote", cutoff="in 40s", more=AT_ONCE + 'auto_extend = "2h"\nclosing_period = "5s"')

    def tell(notice):
        for name in cluster.names[: 4 if CONTROL else 2]:
            url = cluster.urls[name] + cluster.path("vote") + "/v1/bundles"
            assert urllib.request.urlopen(urllib.request.Request(url, b"", {"parmix-backlog": notice}), timeout=60).status == 200

    def is_sealed():
        return cluster.status("n0", "vote").get("phase", "intake") not in ("key-generation", "ready", "intake")

    def is_put_off():
        return any(line.startswith(b"parmix_seal_put_off{") and float(line.split()[-1]) for line in cluster.get("n3", "/metrics").splitlines())

    cluster.cast("vote", [links["1"]])
    tell("7-1")
    times = cluster.times("vote")
    assert time.time() < times["close_ms"] / 1000 and not is_put_off(), "the set-up was too slow"
    promise(not within(times["cutoff_ms"] / 1000 + 20 - time.time(), is_sealed), "the round was sealed while a sender's backlog stood")
    promise(within(30, is_put_off), "nothing tells the operators that the servers are waiting")
    tell("7-2")
    promise(within(120, is_sealed), "the end of the backlog has not brought the seal")
    until("the alert to end", lambda: not is_put_off())
