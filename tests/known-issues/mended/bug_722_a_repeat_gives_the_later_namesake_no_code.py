"""Two namesakes are on the board, as after a race whose answers were lost. Each desk repeats its plain addition."""

from rig import promise
from rig.console import change
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.open_round("vote", members="id,name\n2024-0001,Ann\n2024-0002,Bo\n", more=AT_ONCE + "late_members = 5\n")
    cluster.copy("vote", "hall")
    change(cluster, "vote", "add", "2024-0315")
    change(cluster, "hall", "add", "2024-315", "--other-person")
    promise(cluster.run("issuer", "add", "2024-0315", cwd="vote").code == 0, "the earlier one gets no code")
    promise(cluster.run("issuer", "add", "2024-315", cwd="hall").code == 3, "the later one gets a code unasked")
    promise(cluster.run("issuer", "add", "2024-315", "--other-person", cwd="hall").code == 0, "another person gets none")
