"""After the letters, a correction is proposed, and two bodies have approved it. A clerk resends a code.
In the control, all have approved it."""

import time

from rig import CONTROL, edit, promise, until
from rig.cluster import Cluster
from rig.console import Console, change, members, set_up_mail
from rig.smtp import Smtp

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10), open="in 1h", cutoff="in 2h", more='approve_by = "in 30s"')
    change(cluster, "annual", "reissue", "1")
    smtp = Smtp()
    set_up_mail(cluster, "annual")
    edit(cluster.dir / "annual/round.toml", "the agreement", "the new agreement")
    edit(cluster.dir / "annual/round.toml", "in 30s", "in 30m")
    cluster.approve(cluster.propose("annual"), None if CONTROL else ["n0", "n1"])
    time.sleep(3)
    if CONTROL:
        until("the correction to begin", lambda: cluster.stage("annual"))

    console = Console(cluster)
    clerk = console.add("clerk")
    print("Replace the code:", console.settle(clerk, "annual", kind="reissue", id="3"))
    answers = {}
    for act in "look-up", "resend":
        began, answers[act] = time.monotonic(), clerk.ask("POST", f"votes/annual/desk/{act}", {"id": "3"})[1]
        print(f"{act}, after {time.monotonic() - began:.0f} s:", answers[act])
    promise(answers["look-up"].get("kind") == "found" and smtp.to("m3@members.test"), f"the desk is down: {answers}")
