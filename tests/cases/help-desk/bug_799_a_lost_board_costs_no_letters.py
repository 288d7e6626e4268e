"""Three of five nodes lose their disks in intake, which stops the board for good. The same bodies hold the vote anew."""

from rig import promise, until, within
from rig.console import change
from rig.guards import link_in
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    lost, links = cluster.open_round("annual", more=AT_ONCE)
    change(cluster, "annual", "revoke", "5")
    reissued = link_in(change(cluster, "annual", "reissue", "6"))
    cluster.cast("annual", [links["1"]])
    cluster.wipe(cluster.names[2:], lost)
    for name in cluster.names[2:]:
        cluster.start(name)
    said = until("the loss to show", lambda: (said := cluster.run("propose", cwd="annual")).code == 1 and said)
    promise("--after" in said.err, f"the organiser is not told how to keep the letters: {said}")

    cluster.later("again", "annual", open="in 70m", cutoff="in 5h")
    cluster.edit("again", "The again vote", "Annual vote")
    said = cluster.run("propose", cwd="again", say="yes\n")
    promise(said.code == 1 and lost[:12] in said.err, f"the roll leaves a round with receipts that nobody has given up: {said}")
    for name in "n0", "n1", "n2":
        cluster.ok("give-up", name, "--round", lost, "--reason", "The board is lost.")
    said = cluster.ok("propose", cwd="again", say="yes\n")
    promise("THE ROLL PASSES" in said.text and "A SECOND VOTE" in said.text, f"the organiser is not told what this does: {said}")
    cluster.approve(cluster.round_of("again"))
    promise(within(60, lambda: cluster.has_started("again")), "the letters serve no later vote")
    cluster.skip(4400)
    cluster.await_opening("again")
    counted = [cluster.counts("again", link) for link in (links["1"], links["5"], links["6"], reissued)]
    promise(counted == [True, False, False, True], f"the roll has changed: {counted}")
    cluster.close("again", 5.1 * 3600)
    cluster.ok("finish", cwd="again")
    promise(within(60, lambda: all(cluster.get(name, "/readyz") for name in cluster.names)), f"a node stays unready: {cluster.ask('n0', '/readyz')}")
