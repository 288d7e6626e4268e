"""Each of two issuers may mark one member for paper. The second marks one, and the bodies abort the round.

Before the rerun, the first issuer adds three late members. The second fills its half of each by a move from the marked slot
before it. In the control it runs `parmix issuer add`.
"""

import json

from rig import CONTROL, promise
from rig.guards import Guards, Issuer, link_in, open_with_two_issuers, slot_of

with Guards() as cluster:
    round, links = open_with_two_issuers(cluster, members=6, more="paper_ballots = 2")
    register = cluster.register("first")
    cluster.await_standing(register, round, "open")
    cluster.ok("issuer", "paper", 1, cwd="second")
    said = cluster.run("issuer", "paper", 2, cwd="second")
    print("a second mark:", said)
    assert said.code != 0
    for name in cluster.server_names[:3]:
        cluster.ok("abort", name, "--round", round, "--reason", "The question has a mistake.")
    cluster.await_standing(register, round, "aborted")

    second, marked, late = Issuer(cluster, "second", 1), (slot_of(links.pop("1")[0]), 0), []
    for id in "71", "72", "73":
        first = link_in(cluster.ok("issuer", "add", id, cwd="first"))
        other = not CONTROL and second.add(id, slot_of(first), leaving=marked)
        late.append((first, other or link_in(cluster.ok("issuer", "add", id, cwd="second"))))
        marked = slot_of(first), 1

    cluster.edit("first", "the agreement", "the new agreement")
    rerun = cluster.propose("first")
    cluster.approve(rerun)
    cluster.await_standing(register, rerun, "open")
    def vote(pair):
        return cluster.vote("first", pair[0], "--and", pair[1], "--patience", 10)
    assert all(vote(pair).code == 0 for pair in links.values())
    for pair in late:
        print("a late member:", str(vote(pair))[:200])
    cluster.close("first")
    print("finish:", str(cluster.run("finish", cwd="first"))[:400])
    on_paper = json.loads(cluster.get("n1", cluster.path("first") + "/v1/result.json"))["changes"]["on_paper"]
    promise(on_paper <= 1, f"an issuer that may mark one member has marked {on_paper}")
