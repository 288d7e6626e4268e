"""docs/lists.md: an electorate in a workbook gives what a clean file would.

The roll has the founders 1 to 20, and the members 26-001 to 26-012, whose workbook shows their numbers by the format "26-"000.
The delegates' workbook has that format too, and begins with the late member 26-013. The control has the same cells as text.
"""

import re

from rig import CONTROL, promises
from rig.cluster import Cluster
from rig.console import change
from rig.workbook import workbook

FORMAT = '"26-"000'

with Cluster() as cluster:
    vote, floor = cluster.dir / "vote", cluster.dir / "floor"
    cluster.new("vote", members=20, more='members = ["members.csv", "newer.xlsx"]\nmember_count = 32')
    workbook(vote / "newer.xlsx", {"Members": [["id", "name"], *([n, f"Newer {n}"] for n in range(1, 13))]}, FORMAT)
    cluster.approve(first := cluster.propose("vote"))
    links = cluster.invite("vote")
    (vote / "late.csv").write_text("id,name\n26-013,Ann Late\n")
    change(cluster, "vote", "add", "--list", "late.csv", "--expect", 1)
    for name in cluster.names[:3]:
        cluster.ok("abort", name, "--round", first, "--reason", "It was a trial", say="yes\n")

    cluster.ok("new", "floor", "--after", "vote")
    kept = "".join(re.findall(r"^(?:register|federation) *=.*\n", (floor / "round.toml").read_text(), re.M))
    (floor / "round.toml").write_text(
        f'{kept}title = "Congress"\nhelp = "Call us."\nopen = "in 0s"\nclose = "in 1h"\nfewest_ballots = 1\n'
        'ballot_page = "http://localhost:1/"\nchecker_page = "http://localhost:2/"\n'
        'electorate = "The delegates"\nmembers = "delegates.xlsx"\nmember_count = 5\n'
        '[[question]]\ntitle = "Merge?"\noptions = ["Yes", "No"]\n'
    )
    delegates = [[f"26-{n:03}" if CONTROL else n] for n in (13, 3, 4, 5, 6)]
    workbook(floor / "delegates.xlsx", {"Delegates": [["id"], *delegates]}, FORMAT)
    print(said := cluster.run("propose", cwd="floor", say="yes\n"))
    if said.code:
        promises((not CONTROL and "line 2" in said.text, "the list is refused without its line"))
    else:
        cluster.approve(re.search(r"^Round (\w{64})", said.out, re.M)[1])
        print(delegate := cluster.vote("floor", links["26-003"]))
        print(outsider := cluster.vote("floor", links["3"]))
        promises((delegate.code == 0, "the delegate 26-003 is turned away"), (outsider.code != 0, "member 3, who is no delegate, has a receipt"))
