"""P276, P246: a spreadsheet turns the id 1-23 into a date. The list is refused, or that member has one vote. The control's id stays text."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.console import change
from rig.guards import link_in
from rig.office import merge_rows, shown
from rig.workbook import workbook

with Cluster() as cluster:
    cluster.new("annual", more="member_count = 21")
    (cluster.dir / "annual/members.csv").unlink()
    rows = [[f"14-{n}", f"Member {n}"] for n in range(40, 60)]
    rows.insert(5, ["1-23" if CONTROL else 46410, "Ann"])
    workbook(cluster.dir / "annual/members.xlsx", {"Members": [["id", "name"], *rows]}, r"d\-mmm")
    said, is_taken = shown(cluster, "annual")
    assert is_taken or not CONTROL, said
    if is_taken:
        cluster.approve(cluster.propose("annual"))
        cluster.invite("annual")
        ann = next(row for row in merge_rows(cluster.dir / "annual/letters") if row["name"] == "Ann")
        cluster.cast("annual", [ann["link"]])
        change(cluster, "annual", "reissue", "14-40")
        print(cluster.run("issuer", "look-up", "1-23", cwd="annual"))
        print(added := cluster.run("issuer", "add", "1-23", cwd="annual"))
        promise(added.code or cluster.vote("annual", link_in(added)).code, f"Ann is on the roll as {ann['id']}, is added as 1-23, and has two receipts")
