"""The letters are out, and every node is restored after `approve_by`, before the board has run. It can never start."""

import csv

from rig import promise, until, within
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    cluster.new("annual", open="in 30m", more=AT_ONCE)
    round = cluster.propose("annual")
    cluster.ok("invite", "--unapproved", cwd="annual", say="yes\n")
    with open(cluster.dir / "annual/letters/credentials.csv", encoding="utf-8-sig") as file:
        link = next(csv.DictReader(file))["link"]
    cluster.stop_all()
    cluster.approve(round)
    cluster.wipe(cluster.names, round)
    for name in cluster.names:
        cluster.start(name)
    cluster.run("propose", cwd="annual")

    cluster.later("again", "annual", open="in 70m", cutoff="in 5h")
    cluster.ok("propose", "--new-register", cwd="again", say="yes\n")
    cluster.approve(cluster.round_of("again"))
    promise(within(60, lambda: cluster.has_started("again")), "the letters serve no vote")
    promise("unchanged" in cluster.ok("propose", cwd="again").text, "the next `propose` founds yet another register")
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("again", link, "--round", cluster.round_of("again")).code == 0, 60)
