"""An open vote is given up in an outage, and all bodies are replaced. Three old nodes sign, and later a fourth. Members then submit at once.

The control first waits until those that signed have heard of the successor.
"""

import time

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.open_round("annual", more=AT_ONCE)
    old = f"/registers/{cluster.rounds('n0')[first]['register'][:16]}/v1/status"
    for name in "n3", "n4":
        cluster.stop(name)
    for name in "n0", "n1", "n2":
        cluster.ok("give-up", name, "--round", first, "--reason", "The bodies leave.")
    until("the round to be given up", lambda: '"given_up":true' in cluster.run("status", "--json", cwd="annual").out)
    for name in "n3", "n4":
        cluster.start(name)
    until("all to hear the notices", lambda: all(len(cluster.status(name, "annual").get("gave_up", [])) == 3 for name in cluster.names))
    names = cluster.new_bodies("federation-2", 5)
    cluster.later("autumn", "annual", "federation-2")
    cluster.approve(cluster.propose("autumn"), names)
    for name in "n0", "n1", "n2":
        until("an old node to sign", lambda name=name: cluster.hand_over(name).code == 0)
    time.sleep(20)
    assert cluster.hand_over("n4").code == 0
    cluster.await_vote("autumn", names)
    for name in cluster.names[:3] if CONTROL else []:
        until("the leaver to hear", lambda name=name: b'"successor":"' in cluster.get(name, old))
    print({name: b'"successor":"' in cluster.get(name, old) for name in cluster.names[:4]})
    answers = [cluster.run("submit", links["1"], "--answer", "Yes", "--patience", "2", "--url", cluster.urls["n0"]) for _ in range(10)]
    assert cluster.counts("autumn", links["1"]), "the new vote is not open"
    wrong = [said for said in answers if said.code == 0 or "--round" not in said.err]
    promise(not wrong, f"{len(wrong)} of 10 were sent to the old vote while the new one was open: {wrong and wrong[0]}")
