"""core-2b. A majority signs a cutoff two minutes ahead, for a meeting's vote that is open for five. The chair then closes it.

In the control only a minority signs.
"""

import json
import time

from rig import CONTROL, promise
from rig.life import Life, utc

with Life() as cluster:
    _, links = cluster.open_meeting("congress")
    register, round = cluster.register("congress"), cluster.call("congress", "Motion 1")
    cluster.await_standing(register, round, "open")
    until = utc(int(time.time() + 120) * 1000)
    for name in cluster.server_names[: 1 if CONTROL else 3]:
        cluster.run("extend", name, "--round", round, "--until", until)
    closed = cluster.run("chair", "close", "--yes", "--json", cwd="congress/chair")
    print("close:", closed)
    close_ms = closed.code == 0 and json.loads(closed.out)["close_ms"]
    if close_ms and close_ms / 1000 < time.time() + 30:
        time.sleep(close_ms / 1000 + 5 + 4 - time.time())
        promise(cluster.vote_in(round, links["1"]).code != 0, "a ballot cast 9 s after the close that the chair was told has a receipt")
