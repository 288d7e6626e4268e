"""Eight later votes are each approved by one body, and then given up by all. Every body approves a ninth.

The control has seven.
"""

from rig import CONTROL, promise, until, within
from rig.life import Life

with Life() as cluster:
    cluster.open_round("annual", members=3)
    register = cluster.register("annual")

    def propose(folder):
        cluster.later(folder, "annual", open="in 2h", cutoff="in 3h")
        # A node makes new one-time keys every five seconds.
        until("one-time keys", lambda: "no one-time key" not in (said := cluster.run("propose", cwd=folder, say="no\n")).text and said.code != 1, 30)
        return cluster.propose(folder)

    for number in range(7 if CONTROL else 8):
        round = propose(f"draft{number}")
        cluster.approve(round, ["n0"])
        cluster.await_standing(register, round, "proposed")
        for name in cluster.names[1:]:
            cluster.decline(name, round)
        cluster.ok("retire", "n0", "--round", round, "--unfinished", "--remove")
    round = propose("autumn")
    cluster.approve(round)
    has_begun = within(30, lambda: cluster.standing(register, round) == "approved")
    print("the board:", cluster.standing(register, round), "\npropose:", cluster.run("propose", cwd="autumn"))
    print("status:", cluster.attempt(30, "status", cwd="autumn"), "\nreadyz:", cluster.ask("n1", "/readyz"))
    promise(has_begun, "a vote that every body has approved never reaches the board")
