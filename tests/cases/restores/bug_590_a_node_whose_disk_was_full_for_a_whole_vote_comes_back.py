"""docs/promises.md P53: "A register that stops on a failed write starts again by itself". P57: every honest node
serves the result. P56: a node that lacks blocks is not ready.

A server approves a register's first vote, and its disk fills before it has begun the round. The others finish the vote.
The operator then makes room. In the control the operator does so while the vote is open. It needs to mount a tmpfs.
"""

import contextlib
import shutil
import signal
import subprocess
import time

from rig import CONTROL, promise, until, within
from rig.results import Votes

FILES = 400


class SmallDisk(Votes):
    def make_node(self, name, *args, **more):
        if name == "n3":
            (self.dir / name).mkdir()
            options = f"size=2g,nr_inodes={FILES},mode=700"
            subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", self.dir / name], check=True)
        super().make_node(name, *args, **more)

    def fill(self):
        (self.dir / "n3/other").mkdir()
        with contextlib.suppress(OSError):
            for number in range(FILES):
                (self.dir / f"n3/other/{number}").touch()

    def make_room(self, since):
        # By then the node tries its register only every 16 s.
        time.sleep(max(0, since + 17 - time.monotonic()))
        assert "No space left" in self.log("n3")
        shutil.rmtree(self.dir / "n3/other")


with SmallDisk() as cluster:
    cluster.new("vote")
    round = cluster.propose("vote")
    until("the proposal", lambda: "is proposed" in cluster.log("n3"))
    # The pause only makes sure that the disk is full before the node acts on the approval.
    cluster.running["n3"].send_signal(signal.SIGSTOP)
    cluster.approve(round)
    cluster.fill()
    cluster.running["n3"].send_signal(signal.SIGCONT)
    full_since = time.monotonic()
    cluster.cast_all("vote", cluster.invite("vote"), [["Yes"]] * 3)
    if CONTROL:
        cluster.make_room(full_since)
        cluster.wait_open("vote")
    cluster.skip(3700)
    until("the end of the vote", lambda: cluster.status("n0", "vote").get("key_retired"))
    if not CONTROL:
        cluster.make_room(full_since)

    def has_result():
        return cluster.get("n3", cluster.path("vote") + "/v1/result")

    by_itself = within(70, has_result)
    if not by_itself:
        cluster.stop("n3")
        cluster.start("n3")
        print("A restart mends it:", bool(within(15, has_result)))
    print(cluster.ok("rounds", "n3").out)
    promise(by_itself, f"70 s after its disk has room, the node serves no result, and /readyz says {cluster.ask('n3', '/readyz')}")
