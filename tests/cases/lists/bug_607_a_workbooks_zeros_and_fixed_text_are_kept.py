"""Formats of zeros and fixed text, with a language's tag, a section for text or padding. The control has them bare."""

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import merge_rows, shown
from rig.workbook import workbook

with Cluster() as cluster:
    faults = []
    for number, format in enumerate(["00000"] if CONTROL else ["[$-409]00000", "00000;@", "00000_ "]):
        cluster.new(f"post{number}", more='members = "members.xlsx"')
        rows = [["id", "name", "town", "zip"]] + [[f"a{n}", f"Name {n}", "Town", 2134] for n in range(5)]
        workbook(cluster.dir / f"post{number}/members.xlsx", {"Members": rows}, format)
        said, is_accepted = shown(cluster, f"post{number}")
        assert is_accepted or not CONTROL, said
        if is_accepted and "/ 02134" not in said.text:
            faults.append(f"under {format!r} the postcode 02134 is printed as 2134")

    cluster.new("vote", more='members = "members.xlsx"')
    rows = [["id", "name"]] + [[315 + 7 * n, f"Name {n}"] for n in range(5)]
    workbook(cluster.dir / "vote/members.xlsx", {"Members": rows}, '"M"0000' if CONTROL else '[$-409]"M"0000')
    if shown(cluster, "vote")[1]:
        cluster.approve(cluster.propose("vote"))
        cluster.invite("vote")
        first = merge_rows(cluster.dir / "vote/letters")[0]
        assert cluster.vote("vote", first["link"]).code == 0
        print(cluster.run("issuer", "look-up", "M0315", cwd="vote"))
        cluster.run("issuer", "add", "M0315", "--out", "late", cwd="vote", say="yes\n")
        if (cluster.dir / "vote/late/credentials.csv").exists():
            for row in merge_rows(cluster.dir / "vote/late"):
                if cluster.vote("vote", row["link"]).code == 0:
                    faults.append(f"M0315 is on the roll as {first['id']}, is added again, and gets a second receipt")
    promise(not faults, "; ".join(faults))
