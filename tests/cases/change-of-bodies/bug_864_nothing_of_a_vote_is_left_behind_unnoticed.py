"""A vote has a mark for paper and a withdrawal, and is aborted. Other bodies hold it anew, where neither binds.

Whichever folder it comes from, the organiser must be stopped or told, also once the old board is gone.
"""

from rig import promise, until
from rig.console import change
from rig.operator import AT_ONCE, ELECTION, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"
ASKS_ABOUT_PAPER = "Will no earlier paper be counted"

with Bodies() as cluster:

    def shown(folder, *flags):
        return cluster.run("propose", *flags, cwd=folder, say="no\n")

    def anew(folder, title, **plan):
        cluster.later(folder, "annual", "federation-2", open="in 70m", cutoff="in 5h", **plan)
        cluster.edit(folder, f"The {folder} vote", title)
        return folder

    held, links = cluster.hold("annual")
    cluster.await_retirement(held)
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 5h", more=PAPER, tail=ELECTION)
    cluster.approve(aborted := cluster.propose("autumn"))
    change(cluster, "annual", "paper", "7", "--manifest", "../autumn/manifest.json")
    until("the withdrawal", lambda: cluster.run("withdraw", "Ann", cwd="autumn", say="yes\n").code == 0)
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "A body has left.")
    cluster.await_retirement(aborted)

    # A proposal that one body approved and then removed does not hide the marks on the vote's own register.
    cluster.copy("autumn", "attempt")
    cluster.edit("attempt", '"Ann", ', "")
    cluster.approve(attempt := cluster.propose("attempt"), ["n0"])
    status = f"/registers/{cluster.rounds('n0')[attempt]['register'][:16]}/v1/status"
    until("the board to list it", lambda: all(attempt.encode() in cluster.get(name, status) for name in cluster.names))
    cluster.ok("retire", "n0", "--round", attempt, "--remove", "--unfinished")
    cluster.edit(anew("same", "The autumn vote", more=PAPER), "federation-2", "federation")
    promise(f"--replaces {aborted}" in shown("same").err, "the same bodies get the vote again without its marks")

    federation, names = cluster.second_federation()
    for name in names:
        cluster.rejoin(name, "federation-2", federation)
    cluster.await_readiness()
    cluster.edit("autumn", "../federation", "../federation-2")
    said = shown("autumn")
    promise(said.code == 1 and "withdr" in said.err, f"a candidate who has withdrawn stands again: {said}")
    cluster.edit("autumn", '"Ann", ', "")
    promise(ASKS_ABOUT_PAPER in shown("autumn").text, "the vote's own folder forgets its paper ballots")
    for name in "n1", "n2", "n3":
        cluster.stop(name)
    promise(ASKS_ABOUT_PAPER in shown("autumn", "--new-register").text, "a silent board hides the paper ballots of the folder's own round")
    for name in "n1", "n2", "n3":
        cluster.start(name)
    cluster.await_readiness()
    old = f"/registers/{cluster.rounds('n0')[aborted]['register'][:16]}/v1/status"
    until("the old board", lambda: all(b'"caught_up":true' in (cluster.get(name, old) or b"") for name in cluster.names))
    said = shown(anew("again", "The autumn vote", more=PAPER, tail=ELECTION))
    promise(said.code == 1 and "has withdrawn" in said.err, f"a new folder brings the candidate back: {said}")
    cluster.edit("again", '"Ann", ', "")
    promise(ASKS_ABOUT_PAPER in (said := shown("again")).text, f"a new folder is told nothing of paper: {said}")
    cluster.edit("again", '"Bo", ', '"Ann", "Bo", ')
    said = shown("again", "--replaces", aborted)
    promise(said.code == 1 and "a new one" in said.err, f"a vote crosses registers: {said}")
    promise(f"round {held[:12]} has the same title" in shown(anew("twice", "Annual vote")).text, "a vote gets a second result unnoticed")

    cluster.copy("autumn", "backup")
    cluster.approve(cluster.propose("autumn"), names)
    until("the successor to start", lambda: cluster.has_started("autumn"))
    promise("follows" not in (cluster.dir / "autumn/manifest.json").read_text(), "the new vote follows a round of another register")
    cluster.stop("n3")
    cluster.edit("autumn", '"Bo", ', '"Ann", "Bo", ')
    promise("withdr" in shown("autumn").text, "a correction brings the candidate back unnoticed")
    promise(f"round {held[:12]} has the same title" in shown("twice").text, "after the change, a vote gets a second result unnoticed")

    cluster.stop("n1")
    cluster.stop("n2")
    promise("A SECOND VOTE" in shown("twice").text, "a silent board hides a result")
    promise("count none of its paper ballots" in shown("again").text, "a silent board hides paper ballots")
    said = shown("backup")
    promise(said.code == 1 and "A SECOND VOTE" in said.err, f"a silent board hides what became of the folder's own round: {said}")
