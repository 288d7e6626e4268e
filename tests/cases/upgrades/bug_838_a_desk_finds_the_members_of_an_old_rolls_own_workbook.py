"""The roll has the bare numbers of a workbook whose ids show as M0315, as release 0.4.0 made it. A desk looks that very file up."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.workbook import workbook

SHEETS = {"Members": [["id", "name"]] + [[315 + 7 * n, f"Name {n}"] for n in range(6)]}

with Cluster() as cluster:
    cluster.new("annual", more='members = "members.xlsx"')
    workbook(cluster.dir / "annual/members.xlsx", SHEETS)
    cluster.approve(cluster.propose("annual"))
    cluster.cast("annual", [cluster.invite("annual")["315"]])
    if not CONTROL:
        workbook(cluster.dir / "annual/members.xlsx", SHEETS, '[$-409]"M"0000')
    said = cluster.run("issuer", "look-up", "--list", "members.xlsx", cwd="annual")
    promise(said.code == 0 and "315 has voted" in said.out, f"the roll's own list has no member: {said}")
