"""K11. Every node loses a finished round's blobs after its key was retired. In the control one node keeps them."""

import shutil
import time

from rig import CONTROL, promise, until
from rig.stories import Suspect

with Suspect() as cluster:
    round, _ = cluster.hold("vote")
    cluster.await_retirement(round)
    for name in cluster.names:
        until("each copy", (cluster.dir / name / "rounds" / round / "data/verdict.json").exists)
        assert not cluster.secret(name, round).exists()
    cluster.stop_all()
    for name in cluster.names[CONTROL:]:
        shutil.rmtree(cluster.dir / name / "rounds" / round / "data/blobs")
    for name in cluster.names:
        cluster.start(name)
    time.sleep(15)
    where = ["--url", cluster.urls["n0"], "--round", round]
    fetched = cluster.show("fetch", "record", *where)
    status = cluster.show("status", *where)
    print(cluster.ask("n1", "/readyz"), cluster.status("n1", "vote").get("lost_blobs"))
    promise("again after" not in fetched.text + status.text, "the servers are said to mix again, though all have destroyed their secrets")
    said = cluster.status("n1", "vote").get("lost_blobs") or {}
    promise(CONTROL or ("for good" in fetched.text and "for good" in said["message"]), f"nothing says that the loss is final: {said}")
