"""A weighted vote with proxies and late members: what `propose`, `status` and the report say of each."""

import re

from rig import promise
from rig.console import change
from rig.guards import link_in
from rig.operator import AT_ONCE, Bodies

CLASSES = ["Savers"] * 20 + ["Trust"]
HEAD = 'constituency_column = "class"\nlate_members = 10\n'
WEIGHTS = "[constituency.Trust]\nweight = 7\nopen = true\n"
DOUBLE = '[[question]]\ntitle = "Merge?"\noptions = ["Yes", "No"]\ncarried_by = "more than half of the votes in each constituency"\n'

with Bodies() as cluster:
    rows = "id,name,class\n" + "".join(f"{n},Member {n},{home}\n" for n, home in enumerate(CLASSES, 1))
    _, links = cluster.open_round("annual", members=rows, fewest=3, more=AT_ONCE + HEAD, tail=WEIGHTS)
    added = link_in(change(cluster, "annual", "add", "30", "--constituency", "Trust"))
    cluster.ok("issuer", "add", *map(str, range(31, 41)), "--constituency", "Savers", cwd="annual")
    cluster.ok("issuer", "revoke", "20", cwd="annual")
    cluster.cast("annual", [added, *(links[str(n)] for n in range(1, 13))])
    cluster.close("annual")
    cluster.ok("finish", cwd="annual")
    report = (cluster.dir / "annual/result/report.html").read_text()
    promise(re.search(r'the 1 of those in <bdi>Trust</bdi> carry<td class="n">7\b', report), "an added member's 7 votes are given as one ballot")

    cluster.ok("new", "floor", "--after", "annual")
    plan = cluster.dir / "floor/round.toml"
    kept = plan.read_text().split("\n\n")[0]

    def proposed(electors, proxies="", question="", say="no\n"):
        (cluster.dir / "floor/some.csv").write_text("id\n" + "".join(f"{n}\n" for n in electors))
        (cluster.dir / "floor/proxies.csv").write_text("id,holder\n" + proxies)
        own = 'title = "Floor"\nopen = "in 0s"\nclose = "in 1h"\nlowest_turnout = "100%"\nfewest_ballots = 3\nelectorate = "Some"\n'
        own += f'members = "some.csv"\nmember_count = {len(electors)}\n'
        own += f'proxies = "proxies.csv"\nproxy_count = {proxies.count(",")}\nmost_proxies = 9\n' if proxies else ""
        plan.write_text(f"{kept}\n{own}{question or DOUBLE.split('carried_by')[0]}{WEIGHTS}")
        return cluster.run("propose", cwd="floor", say=say)

    said = proposed([1, *range(31, 41)])
    promise("too few can vote" in said.text, f"an electorate of late members, whose vote must abort, is taken: {said}")
    said = proposed(range(1, 20), question=DOUBLE)
    promise('nobody in "Trust" may vote' in said.text, f"a motion that can never be carried is taken: {said}")
    said = proposed(range(1, 20), proxies="4,20\n")
    promise(said.text.count('revoked the holder for "4"') == 1, f"it does not say whose holder cannot vote: {said}")
