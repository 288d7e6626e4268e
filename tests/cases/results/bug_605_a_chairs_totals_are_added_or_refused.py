"""The chair writes totals.toml in the folder in which `chair result` is run. The control writes it in votes/1."""

import json
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, promise, until
from rig.cluster import Cluster
from rig.office import members

PLAN = """title = "Congress"
help = "Ask at the desk."
open = "in 0s"
close = "in 1h"
lowest_turnout = "70%"
fewest_ballots = 2
ballot_page = "http://localhost:1/"
checker_page = "http://localhost:2/"
[series]
least_window = "15s"
"""

with Cluster() as cluster, ThreadPoolExecutor() as pool:
    cluster.ok("new", "congress", "--meeting")
    (cluster.dir / "congress/members.csv").write_text(members(10))
    (cluster.dir / "congress/round.toml").write_text(PLAN)
    cluster.ok("propose", cwd="congress", say="yes\n")
    for name in cluster.names:
        until(f"{name} to approve", lambda name=name: cluster.run("approve", name, say="yes\n").code == 0)
    links, chair = cluster.invite("congress"), cluster.dir / "congress/chair"
    call = ["chair", "call", "Strike out clause 2", "--carried-by", "more than half of the votes", "--for", "45s"]
    until("the call", lambda: cluster.run(*call, cwd=chair).code == 0)
    first = pool.submit(cluster.ok, "chair", "result", cwd=chair)
    until("the vote's manifest", (chair / "votes/1/manifest.json").exists)
    for link, answer in zip(links.values(), ["For"] * 4 + ["Against"] * 3, strict=False):
        said = cluster.vote(chair / "votes/1", link, answer=answer)
        assert said.code == 0, said
    first.result()

    round = json.loads((chair / "votes/1/result/result.json").read_text())["round"]
    totals = f'round = "{round}"\n[[totals]]\nfrom = "meeting"\nquestion = 1\nballots = 2\nvotes = {{ Against = 2 }}\n'
    (chair / ("votes/1/totals.toml" if CONTROL else "totals.toml")).write_text(totals)
    said = cluster.run("chair", "result", cwd=chair)
    print(said.err)
    promise(
        said.code != 0 or "Lost" in said.text or "totals.toml" in said.text,
        "4 are for and 5 against. The chair is told Carried, with no word of the totals that were left out",
    )
    assert not CONTROL or "Lost" in said.text, said
