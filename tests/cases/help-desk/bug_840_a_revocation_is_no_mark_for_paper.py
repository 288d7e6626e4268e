"""A vote that takes paper is aborted after a revocation. Another of the same title is proposed. In the control it had a mark too."""

from rig import CONTROL, promise
from rig.console import change
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"
with Bodies() as cluster:
    aborted, _ = cluster.open_round("annual", more=PAPER)
    change(cluster, "annual", "revoke", "7")
    if CONTROL:
        change(cluster, "annual", "paper", "8")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)
    cluster.later("again", "annual", open="in 70m", cutoff="in 5h", more=PAPER)
    cluster.edit("again", "The again vote", "Annual vote")
    said = cluster.run("propose", cwd="again", say="yes\n")
    promise((said.code, f"--replaces {aborted}" in said.text) == ((1, True) if CONTROL else (0, False)), f"marks are misjudged: {said}")
