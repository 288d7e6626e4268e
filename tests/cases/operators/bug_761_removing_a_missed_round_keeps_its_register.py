"""A server approves the first vote, and is down all through it. Its operator retires and removes the round with the record, and
then starts the node. It must run the register, which serves the desk and later votes. In the control the node is started first.
"""

from rig import CONTROL, promise, within
from rig.life import Life

with Life() as cluster:
    cluster.new("vote", more='approve_by = "in 0s"')
    round = cluster.propose("vote")
    register = cluster.register("vote")
    cluster.approve(round, ["n0"])
    cluster.stop("n0")
    cluster.approve(round, cluster.names[1:])
    cluster.cast("vote", list(cluster.invite("vote").values())[:3])
    cluster.close("vote")
    cluster.ok("finish", cwd="vote")
    cluster.await_standing(register, round, "retired")

    if CONTROL:
        cluster.start("n0")
        cluster.await_board(register)
    print(cluster.ok("retire", "n0", "--round", round, "--record", "vote/record", "--remove"))
    if not CONTROL:
        cluster.start("n0")
    runs = within(30, lambda: cluster.board(register, "n0").get("caught_up"))
    print(cluster.run("rounds", "n0"), cluster.ask("n0", "/readyz"))
    cluster.stop("n3")
    print("with one node down:", cluster.attempt(20, "issuer", "revoke", "9", cwd="vote"))
    promise(runs, "the node has left the register with no word, and says that it is ready")
