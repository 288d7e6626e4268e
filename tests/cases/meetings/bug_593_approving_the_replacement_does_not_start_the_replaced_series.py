"""As 593's first case, but the body that never approved the old series is the first to approve the new one. In the control it is the last."""

import shutil

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    cluster.new_meeting("congress", open="in 25s")
    old, register = cluster.propose_series("congress"), cluster.register("congress")
    cluster.approve_series(old, ["n0", "n1", "n2"])
    shutil.move(cluster.dir / "congress/chair", cluster.dir / "old-chair")
    (cluster.dir / "congress/series.json").unlink()
    new = cluster.propose_series("congress")
    if CONTROL:
        cluster.approve_series(new, ["n0", "n1", "n2"])
    cluster.await_series("n3", new)
    said = cluster.run("approve", "n3", "--round", new, say="yes\n")
    assert said.code == 0 or (not CONTROL and "n0, n1, n2" in said.text), said
    print("the old series is in force:", within(30, lambda: cluster.standing(register, old) == "approved"))
    called = within(30, lambda: cluster.run("chair", "call", "The old chair's motion", cwd="old-chair").code == 0)
    promise(not called, "a yes to the replacement put the replaced series in force, and its chair has opened a vote")
    if said.code:
        cluster.approve_series(new, ["n0", "n1", "n2", "n3"])
        promise(within(60, lambda: cluster.standing(register, new) == "approved"), "the replacement never comes into force")
        promise(cluster.run("chair", "call", "Another motion", cwd="old-chair").code, "the replaced chair has opened a vote")
