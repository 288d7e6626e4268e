"""The organiser replaces a series, for a new chair, while its board lacks one node for a quorum. All approve the new one.

In the control the board runs by then, so `propose` withdraws the old series itself.
"""

import shutil
import time

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    cluster.new_meeting("congress", open="in 25s")
    old, register = cluster.propose_series("congress"), cluster.register("congress")
    if CONTROL:
        cluster.approve_series(old, ["n0", "n1"])
    else:
        cluster.approve_series(old, ["n0", "n1", "n2"])
    shutil.move(cluster.dir / "congress/chair", cluster.dir / "old-chair")
    (cluster.dir / "congress/series.json").unlink()
    said = cluster.ok("propose", cwd="congress", say="yes\n")
    print(*[line for line in said.text.splitlines() if "replaces" in line])
    new = cluster.propose_series("congress")
    assert cluster.register("congress") == register
    cluster.approve_series(new)
    links = cluster.invite("congress")
    cluster.await_prekeys("congress", 4)
    time.sleep(25)
    print("the old series is", cluster.standing(register, old))
    called = cluster.run("chair", "call", "The old chair's motion", cwd="old-chair")
    print("the old chair's call:", called)
    opened = within(10, lambda: [it["id"] for it in cluster.board(register).get("rounds", []) if it["standing"] == "open"])
    if opened:
        print("a ballot:", cluster.vote_in(opened[0], links["1"]))
        print("the new chair's call:", cluster.run("chair", "call", "Motion 1", cwd="congress/chair"))
    promise(not opened, "the chair of a series that was replaced has opened a vote")
