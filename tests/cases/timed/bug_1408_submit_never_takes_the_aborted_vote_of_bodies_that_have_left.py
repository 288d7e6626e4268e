"""K8. A vote is aborted, and two bodies are replaced. The last signature is that of a node that stays. Members then submit at once.

The control first waits until the leaver that signed has heard of the successor.
"""

import time

from rig import CONTROL, promise, until
from rig.operator import AT_ONCE
from rig.stories import Suspect

with Suspect() as cluster:
    first, links = cluster.open_round("annual", more=AT_ONCE)
    old = f"/registers/{cluster.rounds('n0')[first]['register'][:16]}/v1/status"
    cluster.abort(first)
    names = cluster.replace_two_servers()
    cluster.later("autumn", "annual", "federation-2")
    second = cluster.propose("autumn")
    cluster.approve(second, names[:4])
    until("the leaver to sign", lambda: cluster.hand_over("n2").code == 0)
    time.sleep(20)
    cluster.approve(second, ["n4"])
    cluster.await_vote("autumn", names[:4])
    if CONTROL:
        until("the leaver to hear", lambda: b'"successor":"' in cluster.get("n2", old))
    print({name: b'"successor":"' in cluster.get(name, old) for name in cluster.names[:4]})
    answers = [cluster.run("submit", links["1"], "--answer", "Yes", "--url", cluster.urls["n0"]) for _ in range(40)]
    assert cluster.counts("autumn", links["1"]), "the new vote is not open"
    wrong = [said for said in answers if said.code != 1]
    promise(not wrong, f"{len(wrong)} of 40 were told of the old vote while the new one was open: {wrong and wrong[0]}")
