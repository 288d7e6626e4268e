"""One body never answers a proposal, and another's node then dies. The first one's node keeps the board's quorum."""

from rig import promise, within
from rig.life import Life

with Life() as cluster:
    cluster.new("vote", more='approve_by = "in 0s"')
    round, register = cluster.propose("vote"), cluster.register("vote")
    cluster.approve(round, cluster.names[1:])
    links = cluster.invite("vote")
    promise(within(60, lambda: cluster.board(register, "n0").get("caught_up")), "n0 stays off a board that runs")
    promise(not (cluster.dir / "n0/rounds" / round / "approved").exists(), "n0 has approved the round by itself")
    promise(b"parmix_proposals_waiting 1" in cluster.get("n0", "/metrics"), "nothing says that the round waits for n0's operator")
    cluster.stop("n4")
    promise(cluster.vote("vote", links["1"]).code == 0, "one failure stops the vote")
