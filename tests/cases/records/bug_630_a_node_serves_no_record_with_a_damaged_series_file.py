"""docs/promises.md P53: damage on a node's disk "never gives a wrong answer". P57: every honest node serves the same record.

After a meeting's series has ended, one byte changes in a node's copy of the series' file. The node is restarted, and a
reader verifies the record.tar that it serves. The node may also refuse to serve one. The control changes nothing.
"""

import io
import json
import tarfile

from rig import CONTROL, promise, within
from rig.results import Votes, call_and_cast, open_meeting

VOTE = "congress/chair/votes/1"

with Votes() as cluster:
    round = call_and_cast(cluster, open_meeting(cluster), "--for", "30s")
    cluster.ok("chair", "result", cwd="congress/chair", timeout=120)
    cluster.wait_verified(VOTE)
    for name in reversed(cluster.names[:3]):
        cluster.ok("end-series", name, say="yes\n")
    cluster.stop("n0")
    series = json.loads((cluster.dir / VOTE / "manifest.json").read_text())["series"]["id"]
    copy = next((cluster.dir / "n0/registers").rglob(f"{series}.json"))
    if not CONTROL:
        copy.write_bytes(copy.read_bytes().replace(b"congress", b"congrest", 1))
    cluster.start("n0")
    archive = within(30, lambda: cluster.get("n0", cluster.path(VOTE) + "/v1/record.tar"))
    assert archive or not CONTROL
    if archive:
        tarfile.open(fileobj=io.BytesIO(archive)).extractall(cluster.dir)
        said = cluster.run("verify", "record", "--round", round)
        promise(said.code == 0, f"the node says {cluster.status('n0', VOTE)['mirror']}, and of its record.tar: {said}")
