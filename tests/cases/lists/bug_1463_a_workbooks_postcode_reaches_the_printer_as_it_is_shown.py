"""docs/lists.md: in an address, a number format beyond zeros and fixed text is not accepted. For many members it advises printed_letters = false.

The postcodes have Brazil's format 00.000-000, which a workbook stores as 00,000\\-000. The control leaves printed_letters on, and is refused.
"""

import re

from rig import CONTROL, promise
from rig.cluster import Cluster
from rig.office import merge_rows
from rig.workbook import workbook

with Cluster() as cluster:
    cluster.new("vote", more='members = "members.xlsx"\nmember_count = 8\n' + ("" if CONTROL else "printed_letters = false"))
    (cluster.dir / "vote/members.csv").unlink()
    rows = [[f"M{n}", f"Member {n}", f"Avenida Paulista {n}", 1310100 + n] for n in range(8)]
    workbook(cluster.dir / "vote/members.xlsx", {"Members": [["id", "name", "address", "postcode"], *rows]}, "00,000\\-000")
    print(said := cluster.run("propose", cwd="vote", say="yes\n"))
    if said.code:
        promise("line 2" in said.text and "postcode" in said.text, "the list is refused without its line")
    else:
        cluster.approve(re.search(r"^Round (\w{64})", said.out, re.M)[1])
        cluster.invite("vote")
        postcode = merge_rows(cluster.dir / "vote/letters")[0]["postcode"]
        promise(re.sub(r"\D", "", postcode) == "01310100", f"the sheet shows 01.310-100, and the printer gets {postcode}, with no warning")
