"""A vote with two issuers is taken up to one stage by 0.4.0, and from there to its result by this release. So for each stage.
While it is open or unfinished, this release refuses to start, and 0.4.0 goes on.

The console then opens the folder, and the same letters serve a later vote.
"""

import json
import shutil

from rig import LAST_PARMIX, program, promise, until
from rig.console import Console
from rig.operator import AT_ONCE, Old


def stages(cluster):
    def give(source, target, *names):
        for name in names:
            shutil.copy(cluster.dir / source / name, cluster.dir / target)

    def vote(folder, member):
        return cluster.vote(folder, first[member], "--and", second[member], "--patience", 60)

    cluster.new("vote", more=AT_ONCE + 'second_issuer = "The scrutineers"\nlatest_cutoff = "in 2h"\nembargo_until = "in 3h"')
    cluster.run("propose", cwd="vote")
    (cluster.dir / "second").mkdir()
    give("vote", "second", "for-second-issuer.secret", "round.toml", "members.csv")
    cluster.ok("issuer", "second", cwd="second")
    give("second", "vote", "roll.bin", "roll.json")
    console = Console(cluster)
    yield "the roll"
    cluster.propose("vote")
    yield "the proposal"
    round = cluster.propose("vote")
    cluster.approve(round)
    cluster.await_opening("vote")
    yield "the approval"
    give("vote", "second", "manifest.json", "register.json")
    first, second = map(cluster.invite, ["vote", "second"])
    yield "the letters"
    assert (said := vote("vote", "1")).code == 0, said
    for issuer in "vote", "second":
        cluster.run("issuer", "revoke", "3", cwd=issuer, say="yes\n")
    yield "a ballot"
    promise([vote("vote", member).code for member in "123"] == [3, 0, 3], "a ballot, a code or a revocation is lost")
    cluster.skip(3700)
    until("the embargo", lambda: cluster.stage("vote") == "embargoed")
    yield "the mix"
    cluster.close("vote", 3.1 * 3600)
    cluster.await_retirement(round)
    yield "the result"
    cluster.ok("finish", cwd="vote")
    promise(cluster.status("n0", "vote")["inputs"] == 2, "the result has other ballots")
    cluster.await_readiness()
    console.restart()
    promise("Annual vote" in json.dumps(console.officer.ok("GET", "votes/vote")), "the console does not open the vote")
    console.process.kill()
    console.process.wait()
    cluster.later("autumn", "vote", cutoff="in 5h")
    cluster.approve(cluster.propose("autumn"))
    cluster.await_opening("autumn")
    promise([vote("autumn", member).code for member in "13"] == [0, 3], "the letters do not serve the next vote")
    cluster.close("autumn", 5.1 * 3600)
    cluster.ok("finish", cwd="autumn")


def refuses(cluster):
    cluster.stop("n0")
    cluster.parmix = str(program("parmix"))
    said = cluster.run("serve", "n0", timeout=60)
    cluster.parmix = LAST_PARMIX
    cluster.start("n0")
    return said.code != 0 and "is not finished" in said.text


for last in "the roll", "the proposal", "the result":
    federation = Old()
    federation.parmix = LAST_PARMIX
    with federation:
        for stage in stages(federation):
            if stage == last:
                print("The upgrade comes after", stage)
                federation.upgrade()
            elif federation.parmix == LAST_PARMIX and stage not in ("the roll", "the proposal"):
                promise(refuses(federation), f"a node starts after {stage}")
