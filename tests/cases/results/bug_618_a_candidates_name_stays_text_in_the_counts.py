"""A name holds a semicolon and a formula. Where commas are decimal signs, a spreadsheet parts a CSV file at semicolons.

The control's name begins with the formula, which is defused.
"""

import csv

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import members, shown

NAME = "=2+2" if CONTROL else "Bo;=2+2;Berg"
QUESTION = '[[question]]\ntitle = "Who should be your delegate?"\noptions_from = "candidates.csv"\nseats = 1'

with Cluster() as cluster:
    cluster.new("vote", members=members(6), more='constituency_column = "region"', tail=QUESTION)
    (cluster.dir / "vote/candidates.csv").write_text(f'region;name\nNorth;Gita\nNorth;"{NAME}"\n')
    is_accepted = shown(cluster, "vote")[1]
    assert is_accepted or not CONTROL
    if is_accepted:
        cluster.approve(cluster.propose("vote"))
        links = cluster.invite("vote")
        cluster.cast("vote", [links["1007"], links["1021"]], "--local", "Gita")
        cluster.cast("vote", [links["1000"], links["1014"]])
        cluster.close("vote")
        cluster.ok("finish", cwd="vote")
        lines = (cluster.dir / "vote/result/counts.csv").read_text(encoding="utf-8-sig").splitlines()
        assert any("2+2" in line for line in lines), lines
        cells = [cell for separator in ",;" for row in csv.reader(lines, delimiter=separator) for cell in row]
        formulas = [cell for cell in cells if cell.startswith("=")]
        promise(not formulas, f"parted at semicolons, counts.csv has the formulas {formulas}")
