"""Two bodies approve a later vote, which is too few, so it never begins. Three days later n0 still has its secret.

In the control n0 is not one of the two.
"""

from rig import CONTROL, DAY, promise, until, within
from rig.operator import Bodies

with Bodies() as cluster:
    first, _ = cluster.hold("annual")
    cluster.await_retirement(first)
    cluster.later("autumn", "annual", open="in 2h", cutoff="in 3h")
    round = cluster.propose("autumn")
    cluster.approve(round, ["n2" if CONTROL else "n0", "n1"])
    cluster.skip(3 * DAY)

    def is_overdue(name):
        return f'parmix_secret_overdue{{round="{round[:12]}"}} 1'.encode() in cluster.get(name, "/metrics")

    until("the alarm of a body that never approved", lambda: is_overdue("n3"), 30)
    assert cluster.secret("n0", round).exists()
    promise(within(15, lambda: is_overdue("n0")), "n0 keeps the secret, and SecretOverdue has nothing to fire on")
