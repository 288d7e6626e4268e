"""Bug 591's remedy. Under `strict_secrecy` a server is gone for good, so a later vote is sealed and never decrypted. A majority gives it up.

The old nodes stop, and it is proposed to new bodies with `--new-register`. In the control it is given up before the seal.
"""

from rig import CONTROL, promise, until, within
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect(servers=3, witnesses=2) as cluster:
    first, links = cluster.hold("annual", more=AT_ONCE + "strict_secrecy = true")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 2h", more=AT_ONCE + "strict_secrecy = true")
    cluster.approve(stuck := cluster.propose("autumn"))
    until("the key", lambda: cluster.has_started("autumn"))
    cluster.skip(4400)
    cluster.await_opening("autumn")
    cluster.cast("autumn", list(links.values())[:3], "--round", stuck)
    cluster.stop("n2")
    if not CONTROL:
        cluster.skip(7500)
        until("the seal", lambda: cluster.status("n0", "autumn").get("phase") not in (None, "intake"))
        assert not within(10, lambda: cluster.status("n0", "autumn").get("phase") in ("published", "aborted"))
    for name in "n0", "n1":
        cluster.show("give-up", name, "--round", stuck, "--reason", "A body is gone.")
    old = list(cluster.running)
    until("all to note it", lambda: all((cluster.dir / name / "rounds" / stuck / "given-up").exists() for name in old), 40)
    for old_text, new in ("../federation", "../federation-2"), ("in 2h", "in 4h"), ("in 70m", "in 3h"), ("strict_secrecy = true", ""):
        cluster.edit("autumn", old_text, new)
    names = cluster.new_bodies("federation-2", 5)
    for name in old:
        cluster.stop(name)
    assert cluster.show("propose", "--new-register", cwd="autumn", say="yes\nyes\n").code == 0
    cluster.approve(cluster.round_of("autumn"), names)
    signed = [cluster.show("hand-over", name, "--to", "annual/successor.json").code == 0 for name in old]
    promise(all(signed) and within(60, lambda: cluster.has_started("autumn", names[0])), "a vote with no result cannot be held again")
