"""docs/lists.md: formats of zeros and fixed text are read, and a list gives what a clean file would. A revoked member cannot vote.

The roll has the members 1 to 12. Late members are numbered 2027-001 and on, which a workbook shows by the format "2027-"000.
The desk revokes 2027-002 by such a workbook. In the control that cell is text, as saving the sheet as CSV would make it.
"""

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import change, rows
from rig.workbook import workbook

with Cluster() as cluster:
    vote = cluster.dir / "vote"
    _, links = cluster.open_round("vote", members=12)
    (vote / "late.csv").write_text("id,name\n2027-001,Ann Late\n2027-002,Bo Late\n")
    change(cluster, "vote", "add", "--list", "late.csv", "--expect", 2, "--unusual-id", "--out", "late-letters")
    late = {row["id"]: row["link"] for row in rows(vote / "late-letters/credentials.csv")}

    workbook(vote / "leavers.xlsx", {"Leavers": [["id"], ["2027-002" if CONTROL else 2]]}, '"2027-"000')
    print(said := cluster.run("issuer", "revoke", "--list", "leavers.xlsx", "--expect", 1, cwd="vote", say="yes\n"))
    print(bystander := cluster.vote("vote", links["2"]))
    print(leaver := cluster.vote("vote", late["2027-002"]))
    promises(
        (bystander.code == 0, "the sheet names 2027-002, and member 2 has lost their vote"),
        (said.code != 0 or leaver.code != 0, "revoke exited with 0, and 2027-002 has a receipt"),
    )
