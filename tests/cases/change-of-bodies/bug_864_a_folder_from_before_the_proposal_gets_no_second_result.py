"""A later vote is held. The old nodes then stop for good, and a copy of its folder from before it was proposed goes to new bodies.

In the control the copy is made after the proposal.
"""

from rig import CONTROL, promise, until, within
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 2h")
    if not CONTROL:
        cluster.copy("autumn", "backup")
    cluster.approve(held := cluster.propose("autumn"))
    if CONTROL:
        cluster.copy("autumn", "backup")
    until("the key", lambda: cluster.has_started("autumn"))
    cluster.skip(4400)
    cluster.await_opening("autumn")
    cluster.cast("autumn", list(links.values())[:3], "--round", held)
    cluster.close("autumn", 7500)
    cluster.await_retirement(held)

    names = cluster.new_bodies("federation-2", 5)
    for name in cluster.names:
        cluster.stop(name)
    for old, new in ("../federation", "../federation-2"), ("in 2h", "in 4h"), ("in 70m", "in 3h"):
        cluster.edit("backup", old, new)
    if cluster.run("propose", "--new-register", cwd="backup", say="yes\nyes\n").code == 0:
        cluster.approve(cluster.round_of("backup"), names)
        has_signed = all(cluster.hand_over(name).code == 0 for name in cluster.names[:4])
        has_started = has_signed and within(120, lambda: cluster.has_started("backup", names[0]))
        promise(not has_started, "a vote that has a result starts again, with the signatures of nodes that hold that result")
