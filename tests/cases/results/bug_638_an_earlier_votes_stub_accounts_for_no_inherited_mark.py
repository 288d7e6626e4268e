"""The hall uses printed stubs, from 1 in each vote. In the first vote it logs stub 1. In the second, a copy whose log is
not handed in marks another member against stub 1. That vote is aborted and held again. In the control it uses stub 2."""

import shutil

from rig import CONTROL, promise, until
from rig.console import change
from rig.office import words_of
from rig.operator import AT_ONCE, Bodies

PAPER = AT_ONCE + "paper_ballots = 4\n"

with Bodies() as cluster:
    first, links = cluster.open_round("annual", more=PAPER)
    change(cluster, "annual", "paper", "8", "--desk", "hall", "--stub", 1)
    cluster.cast("annual", [links["1"]])
    cluster.close("annual")
    cluster.later("autumn", "annual", open="in 70m", cutoff="in 3h", more=PAPER)
    cluster.approve(aborted := cluster.propose("autumn"))
    shutil.copytree(cluster.dir / "annual", cluster.dir / "copy")
    change(cluster, "copy", "paper", "9", "--desk", "hall", "--stub", 2 if CONTROL else 1, "--manifest", "../autumn/manifest.json")
    for name in "n0", "n1", "n2":
        cluster.run("abort", name, "--round", aborted, "--reason", "An outage.")
    cluster.await_retirement(aborted)
    cluster.approve(cluster.propose("autumn"))
    until("the rerun to start", lambda: cluster.get("n0", cluster.path("autumn") + "/v1/key"))
    cluster.skip(4400)
    until("a ballot", lambda: cluster.vote("autumn", links["1"]).code == 0)
    assert cluster.vote("autumn", links["9"]).code == 3
    cluster.close("autumn", 3 * 3600 + 100)
    cluster.ok("finish", cwd="autumn")
    report = words_of(cluster.dir / "autumn/result/report.html")
    print(report[report.index("Changes to the roll") :][:900])
    promise("The logs and the board agree" not in report, "a mark for paper is in no log, and the report says that the logs agree")
