"""A new register is proposed, and the bodies first start a vote on the old one. So their nodes do not sign the new one."""

from rig import promise, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("summer", "annual", open="in 70m", cutoff="in 3h")
    summer = cluster.propose("summer")
    cluster.later("autumn", "annual", open="in 4h", cutoff="in 5h")
    cluster.ok("propose", "--new-register", cwd="autumn", say="yes\nyes\n")
    cluster.approve(summer)
    for name in cluster.names:
        assert within(60, lambda name=name: cluster.has_started("summer", name))
    cluster.approve(cluster.round_of("autumn"))
    reason = f"n0 REFUSES to sign, since round {summer[:12]} is unfinished"
    promise(within(30, lambda: reason in cluster.run("propose", cwd="autumn").text), f"the organiser is not told why: {cluster.run('propose', cwd='autumn')}")
