"""The hall's desk tries stub 1 for member 1, who has voted online, and is refused. A copy of the desk whose log is not handed
in then marks member 9 against that unused stub. In the control the refused try had stub 2."""

from rig import CONTROL, promise
from rig.console import change
from rig.office import words_of
from rig.operator import AT_ONCE, Bodies

with Bodies() as cluster:
    _, links = cluster.open_round("annual", more=AT_ONCE + "paper_ballots = 4\n")
    cluster.cast("annual", [links["1"], links["2"]])
    cluster.copy("annual", "copy")
    print(said := cluster.run("issuer", "paper", "1", "--desk", "hall", "--stub", 2 if CONTROL else 1, cwd="annual"))
    assert said.code != 0
    change(cluster, "copy", "paper", "9", "--desk", "hall", "--stub", 1)
    assert cluster.vote("annual", links["9"]).code == 3
    cluster.close("annual")
    cluster.ok("finish", cwd="annual")
    report = words_of(cluster.dir / "annual/result/report.html")
    print(report[report.index("Changes to the roll") :][:600])
    promise("The logs and the board agree" not in report, "a mark for paper is in no log, and the report says that the logs agree")
