"""The chair closes a vote, and the bodies then extend it by ten minutes. Later the chair runs `chair close` again.

In the control nobody extends it.
"""

import time

from rig import CONTROL, promise
from rig.life import Life, utc

with Life() as cluster:
    series, links = cluster.open_meeting("congress")
    late = links.pop("4")
    round = cluster.hold("congress", "Motion 1", links)
    if not CONTROL:
        until = utc(int(time.time() + 600) * 1000)
        said = [cluster.run("extend", name, "--round", round, "--until", until) for name in cluster.server_names]
        assert said[-1].code == 0, said[-1]
    time.sleep(20)
    closed = cluster.run("chair", "close", cwd="congress/chair")
    print("close:", closed)
    time.sleep(20)
    vote = cluster.vote_in(round, late)
    print("a ballot 20 s later:", str(vote)[:100])
    promise(closed.code != 0 or "exten" in closed.text or vote.code != 0, "`chair close` called a vote closed that is open for ten minutes more")
