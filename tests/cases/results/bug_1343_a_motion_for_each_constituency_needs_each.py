"""A meeting of three constituencies allows a majority in two of them. The chair calls a motion that needs one "in each constituency".

That must be refused, or be lost when all of the third vote against. In the control the chair names the three.
"""

import json

from rig import CONTROL, promise, until
from rig.society import HEAD, Office, society

HALF = "more than half of the votes in "
PLAN = f"""title = "Congress"
open = "in 0s"
close = "in 1h"
lowest_turnout = "100%"
fewest_ballots = 3
ballot_page = "http://localhost:1/"
checker_page = "http://localhost:2/"
{HEAD}
[series]
least_window = "3s"
notice = "1s"
majorities = ["{HALF}Savers and {HALF}Borrowers"]
"""
RULE = f"{HALF}Savers and {HALF}Borrowers and {HALF}Staff" if CONTROL else f"{HALF}each constituency"

with Office() as cluster:
    cluster.ok("new", "congress", "--meeting")
    (cluster.dir / "congress/members.csv").write_text(society())
    (cluster.dir / "congress/round.toml").write_text(PLAN)
    cluster.ok("propose", cwd="congress", say="yes\n")
    for name in cluster.names:
        until(f"{name} to approve", lambda name=name: cluster.run("approve", name, say="yes\n").code == 0)
    links = cluster.invite("congress")
    print(called := cluster.run("chair", "call", "Merge?", "--carried-by", RULE, "--json", cwd="congress/chair"))
    if called.code == 0:
        where = ["--url", cluster.urls["n1"], "--round", json.loads(called.out)["round"]]
        for id, link in links.items():
            cluster.ok("submit", link, *where, "--answer", "Against" if int(id) > 16 else "For", "--receipt", f"{id}.bin")
        cluster.ok("chair", "close", cwd="congress/chair")
        result = cluster.ok("chair", "result", cwd="congress/chair")
        promise("Carried" not in result.err, "the motion needs each constituency, Staff voted 0 for and 4 against, and it is carried")
