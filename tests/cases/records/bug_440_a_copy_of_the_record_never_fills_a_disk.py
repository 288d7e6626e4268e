"""A witness has room for the outputs, and not for the shuffles. It serves the result, and verifies once it has room."""

import subprocess

from rig import promise, until
from rig.cluster import Cluster

with Cluster() as cluster:
    round, links = cluster.open_round("vote")
    cluster.cast("vote", links.values())
    blobs = until("the witness to run the round", lambda: next((cluster.dir / "n4").glob("rounds/*/data/blobs"), None))
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8k", "tmpfs", blobs], check=True)
    cluster.close("vote")

    def is_full():
        return "No space left" in cluster.log("n4")

    until("the witness to settle", lambda: is_full() or (blobs.parent / "verdict.json").exists())
    promise(not is_full(), "a node fills its disk with a copy of the record")
    until("the others to retire the key", lambda: not cluster.secret("n0", round).exists())
    cluster.stop("n4")
    cluster.start("n4")
    until("the witness to serve the result", lambda: cluster.get("n4", cluster.path("vote") + "/v1/result"))
    assert cluster.status("n4", "vote")["mirror"]["state"] == "partial"
    for blob in (cluster.dir / "n0").glob("rounds/*/data/blobs/*"):
        code, _ = cluster.ask("n4", f"{cluster.path('vote')}/v1/blobs/{blob.name}")
        assert code == (200 if (blobs / blob.name).exists() else 503), code
    code, _ = cluster.ask("n4", f"{cluster.path('vote')}/v1/record.tar")
    promise(code == 503, "a node with no room for the record begins to send it as an archive")
    received = cluster.status("n4", "vote")["usage"]["received"]
    promise(not received.get("shuffles"), "a reader has a node fetch a record for which it has no room")

    subprocess.run(["mount", "-o", "remount,size=1m", blobs], check=True)
    until("the witness to verify the record", lambda: "verified" in (blobs.parent / "verdict.json").read_text())
    until("the witness to serve the archive", lambda: cluster.get("n4", cluster.path("vote") + "/v1/record.tar"))
