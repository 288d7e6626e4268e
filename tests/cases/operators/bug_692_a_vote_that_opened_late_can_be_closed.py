"""core-3. An announced vote of a meeting opens 10 s late, since two nodes pause. All members vote at once, and the chair closes.

The series has the default least window of 20 s. In the control no node pauses.
"""

import signal
import time

from rig import CONTROL, promise
from rig.life import Life

with Life() as cluster:
    cluster.new_meeting("congress", series='announce = "1m"')
    cluster.edit("congress", 'least_window = "2s"', "")
    cluster.approve_series(cluster.propose_series("congress"))
    links, register = cluster.invite("congress"), cluster.register("congress")
    cluster.await_prekeys("congress", 4)
    round, paused = cluster.call("congress", "Motion 1"), [] if CONTROL else ["n0", "n2"]
    time.sleep(58)
    cluster.signal(signal.SIGSTOP, *paused)
    time.sleep(14)
    cluster.signal(signal.SIGCONT, *paused)
    cluster.await_standing(register, round, "open")
    assert all(cluster.vote_in(round, link).code == 0 for link in links.values())
    closed = cluster.run("chair", "close", cwd="congress/chair")
    print("close:", closed)
    promise(closed.code == 0, "with every node well and a right clock, the chair cannot close the open vote")
