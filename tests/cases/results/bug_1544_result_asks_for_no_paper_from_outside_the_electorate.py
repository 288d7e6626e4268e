"""Bug 1342's remainder. A delegate is marked for paper, and a correction takes them out of the electorate. In the control they were never marked."""

from rig import CONTROL, promise, until
from rig.society import HEAD, Office, society

with Office() as cluster:
    _, links = cluster.hold("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    cluster.for_some("floor", "annual", ["1", "2", "3", "4", "5"], more="paper_ballots = 5", open="in 2h")
    cluster.approve(cluster.propose("floor"))
    for name in cluster.names:
        until("the round's key", lambda name=name: cluster.has_started("floor", name))
    if not CONTROL:
        assert "HAND OUT" in cluster.done("annual", "paper", "5").out
    cluster.for_some("floor", "annual", ["1", "2", "3", "4"], more="paper_ballots = 5")
    cluster.start_vote("floor")
    for id, answer in ("1", "Yes"), ("2", "Yes"), ("3", "No"), ("4", "No"):
        assert cluster.vote("floor", links[id], answer=answer).code == 0
    cluster.close("floor", 11000)
    said = [cluster.ok(command, cwd="floor").out.split("Outcomes\n")[1].split("\n\n")[0] for command in ("finish", "result")]
    print(*said, sep="\n")
    promise("paper" not in said[1], f"all 4 electors voted online. `finish` says {said[0]!r}, and `result` says {said[1]!r}")
