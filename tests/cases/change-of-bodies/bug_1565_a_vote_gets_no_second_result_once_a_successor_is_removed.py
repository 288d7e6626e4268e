"""P61, and docs/changing-bodies.md, Limits: `propose` "refuses a folder whose round was on that board, unless you give --new-register".

As bug 1561, but the vote is held on the line's second register. Its bodies then remove the round and that register. The organiser proposes to new
bodies from a copy of the vote's folder that was made before the result. No node is restored. In the control the bodies remove nothing.
"""

import json

from rig import CONTROL, promise, until, within
from rig.stories import Suspect, warnings

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    second = cluster.change_bodies("spring", "annual", open="in 70m", cutoff="in 2h")
    cluster.stop("n3")
    old, register = list(cluster.running), json.loads((cluster.dir / "spring/manifest.json").read_text())["register"]
    cluster.copy("spring", "again")
    cluster.skip(4400)
    cluster.await_opening("spring")
    cluster.cast("spring", [links["1"], links["2"]], "--round", second)
    cluster.close("spring", 7400)
    cluster.await_retirement(second)
    for name in [] if CONTROL else old:
        cluster.ok("retire", name, "--round", second, "--remove")
        cluster.ok("retire", name, "--round", register, "--remove", "--unfinished")
        until("the board to go", lambda name=name: not (cluster.dir / name / "registers" / register / "data").exists())

    new = cluster.new_bodies("federation-3", 6)
    for before, after in ('"in 70m"', '"in 3h"'), ('"in 2h"', '"in 4h"'), ("federation-2", "federation-3"):
        cluster.edit("again", before, after)
    said = cluster.run("propose", cwd="again", say="yes\n")
    print("propose:", said.code, warnings(said), said.err[-300:])
    if said.code == 0:
        cluster.approve(again := cluster.round_of("again"), new)
        print("hand-over:", [cluster.hand_over(name).code for name in old])
        if within(180, lambda: cluster.has_started("again", new[0])):
            cluster.skip(3 * 3600 + 400)
            cluster.await_vote("again", new)
            assert all(cluster.vote("again", links[id], "--round", again, answer="No").code == 0 for id in "12")
            cluster.skip(4 * 3600 + 500)
            until("the second result", lambda: cluster.get(new[0], cluster.path("again") + "/v1/result"))
            promise(False, "a folder whose round has a result was proposed again without --new-register, and the vote has a second result")
