"""A delegate is marked for paper. A correction then takes them out of the electorate. In the control they were never marked."""

from rig import CONTROL, promises, until
from rig.society import HEAD, Office, society

PAPER = ["paper", "5", "--desk", "hall", "--stub", "17"]

with Office() as cluster:
    _, links = cluster.hold("annual", members=society(), more=HEAD)
    cluster.await_desk("annual")
    cluster.for_some("floor", "annual", ["1", "2", "3", "4", "5"], more="paper_ballots = 5", open="in 2h")
    cluster.approve(cluster.propose("floor"))
    for name in cluster.names:
        until("the round's key", lambda name=name: cluster.has_started("floor", name))
    if not CONTROL:
        assert "HAND OUT" in cluster.done("annual", *PAPER).out
    cluster.for_some("floor", "annual", ["1", "2", "3", "4"], more="paper_ballots = 5")
    round, proposed = cluster.start_vote("floor")
    print([line for line in proposed.text.splitlines() if "paper" in line])
    for id, answer in ("1", "Yes"), ("2", "Yes"), ("3", "No"), ("4", "No"):
        assert cluster.vote("floor", links[id], answer=answer).code == 0
    cluster.desk("annual", "look-up", "5")
    asked = cluster.desk("annual", *PAPER)
    cluster.close("floor", 11000)
    print(first := cluster.run("finish", cwd="floor"))
    (cluster.dir / "floor/totals.toml").write_text(
        f'round = "{round}"\n[[totals]]\nfrom = "paper"\nquestion = "Merge?"\nballots = 1\nvotes = {{ "Yes" = 1, "No" = 0 }}\n'
    )
    print(second := cluster.run("finish", cwd="floor"))
    promises(
        (asked.code != 0, "the desk says HAND OUT, with the new round's id, for a member outside its electorate"),
        ("without the paper ballots" not in first.text, "all 4 electors voted online, and `finish` asks for a paper ballot"),
        (second.code != 0, "a fifth ballot, in an electorate of 4, is taken, and turns a lost motion into a carried one"),
    )
