"""P61. A vote has its result. The bodies change, and those that stay free their disks of the old round and register, as operator.md says.
The organiser then proposes from a copy of the vote's folder that was made before the result, with new times and the new bodies.

In the control the bodies remove nothing.
"""

import json

from rig import CONTROL, promise, until
from rig.stories import Suspect, warnings

with Suspect() as cluster:
    first, links = cluster.hold("annual")
    cluster.await_retirement(first)
    register = json.loads((cluster.dir / "annual/manifest.json").read_text())["register"]
    cluster.later("spring", "annual", open="in 70m", cutoff="in 2h")
    cluster.approve(second := cluster.propose("spring"))
    until("the key", lambda: cluster.has_started("spring"))
    cluster.copy("spring", "again")
    cluster.skip(4400)
    cluster.await_opening("spring")
    cluster.cast("spring", [links["1"], links["2"]])
    cluster.close("spring", 7400)
    cluster.await_retirement(second)

    third = cluster.change_bodies("autumn", "annual", open="in 8h", cutoff="in 9h")
    cluster.stop("n3")
    names = list(cluster.running)
    for name in [] if CONTROL else ["n0", "n1", "n2", "n4"]:
        for round in first, second:
            cluster.ok("retire", name, "--round", round, "--remove")
        cluster.ok("retire", name, "--round", register, "--remove", "--unfinished")
        until("the board to go", lambda name=name: not (cluster.dir / name / "registers" / register / "data").exists())

    cluster.edit("again", 'open = "in 70m"', 'open = "in 3h"')
    cluster.edit("again", 'cutoff = "in 2h"', 'cutoff = "in 4h"')
    cluster.edit("again", '"../federation"', '"../federation-2"')
    said = cluster.show("propose", cwd="again")
    print(warnings(said))
    if said.code == 0:
        cluster.approve(cluster.round_of("again"), names)
        until("the key", lambda: cluster.has_started("again"))
        cluster.skip(3 * 3600 + 400)
        cluster.await_opening("again")
        cluster.cast("again", [links["1"], links["2"]], "--round", cluster.round_of("again"))
        cluster.close("again", 4 * 3600 + 500)
    promise(said.code != 0, "a folder whose round has a result was proposed again without --new-register, and the vote has a second result")
