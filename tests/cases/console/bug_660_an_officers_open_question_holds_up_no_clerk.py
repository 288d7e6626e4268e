"""The officer presses "Destroy what is no longer needed", and leaves its question open. A clerk then resends a code by post.
In the control, the officer answers no."""

from rig import CONTROL, promise, until
from rig.cluster import Cluster
from rig.console import Console, members

with Cluster() as cluster:
    cluster.open_round("annual", members=members(10))
    console = Console(cluster)
    officer, clerk = console.officer, console.add("clerk")
    officer.begin("annual", "forget")
    question = until("the question", lambda: officer.ok("GET", "votes/annual/jobs/forget")["question"])
    if CONTROL:
        officer.ok("POST", "votes/annual/jobs/forget/reply", {"question": question["id"], "yes": False})
    try:
        print(clerk.ask("POST", "votes/annual/desk/resend", {"id": "3"}, timeout=90))
    except TimeoutError:
        promise(False, "the clerk has had no answer for 90 s")
