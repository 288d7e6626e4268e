"""A listed sender tells every server of a backlog, and then stands still. All nodes start again before the close. Later it says that the backlog is over.

The backlog should stand for six minutes, a twentieth of the allowance. In the control nothing starts again.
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
    round, links = cluster.open_round("vote", more=AT_ONCE + 'auto_extend = "2h"\nclosing_period = "5s"')
    close_ms = cluster.times("vote")["close_ms"]

    def step_to(ms):
        cluster.skip(ms / 1000 - time.time())
        until("the step", lambda: all(cluster.status(name, "vote").get("now_ms", 0) >= ms for name in cluster.names))

    def tell(notice):
        for name in cluster.names[: cluster.servers]:
            url = cluster.urls[name] + cluster.path("vote") + "/v1/bundles"
            assert urllib.request.urlopen(urllib.request.Request(url, b"", {"parmix-backlog": notice}), timeout=60).status == 200

    def is_sealed():
        return cluster.status("n0", "vote").get("phase", "intake") not in ("key-generation", "ready", "intake")

    step_to(close_ms - 180_000)
    tell("7-1")
    cluster.cast("vote", [links["1"]])
    if not CONTROL:
        within(30, lambda: len(list(cluster.dir.glob(f"n?/rounds/{round}/journal/backlogs"))) == cluster.servers)
        cluster.stop_all()
        for name in cluster.names:
            cluster.start(name)
    step_to(close_ms - 2000)
    # With no backlog, the step can earn a calm of 30 s before the seal.
    promise(not within(60, is_sealed), "the round was sealed while a sender's backlog stood")
    tell("7-2")
    promise(within(120, is_sealed), "the end of the backlog has not brought the seal")
