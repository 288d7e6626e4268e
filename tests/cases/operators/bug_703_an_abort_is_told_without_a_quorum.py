"""A member casts, the vote is aborted, and they run `submit` again from another folder. Two of five nodes are down, and the
rest have restarted. In the control nothing is down."""
import re
import time

from rig import CONTROL, promises, until
from rig.cluster import Cluster

with Cluster() as c:
    round, links = c.open_round("vote")
    c.cast("vote", [links["1"]])
    for name in c.names[:3]:
        c.ok("abort", name, "--round", round, "--reason", "A mistake", say="yes\n")
    until("the abort", lambda: all(c.status(n, "vote").get("phase") == "aborted" for n in c.names))
    time.sleep(2)
    if not CONTROL:
        for name in c.names:
            c.stop(name)
        for name in c.names[:3]:
            c.start(name)
        time.sleep(5)
    print([(c.status(n, "vote").get("phase"), c.status(n, "vote").get("standing")) for n in c.running])
    print(said := c.vote("vote", links["1"], "--patience", 20))
    promises((re.search(r"(?i)abort|called off", said.text) or "stands" not in said.text, "submit says that the aborted ballot stands"))
