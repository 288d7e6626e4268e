"""An operator mends a node as operator.md says: stop it, and copy `blobs` from an auditor's record into the round's `data/blobs`.
That folder also has an `unsynced.log`, whose one entry names a blob and a file outside the folder."""

import shutil
import struct

from rig import promise, until
from rig.operator import Bodies

CONTENT = b"from the record"
# The BLAKE3 hashes of that content, and of the entry's body.
BLOB = "54c3b5ea705b38a343ad330b1ec08b366179dfeb6de542bfb2858b43c473dee0"
ENTRY = "95281757f4f8e2acd240c0c91f32472ddac84aca6c9846b34c48a8f845366aef"


def sized(data):
    return struct.pack("<I", len(data)) + data


with Bodies() as cluster:
    round, _ = cluster.hold("vote")
    cluster.ok("finish", cwd="vote")
    cluster.await_retirement(round)
    copied, blobs = cluster.dir / "vote/record/blobs", cluster.dir / "n0/rounds" / round / "data/blobs"
    body = struct.pack("<I", 2) + b"".join(sized(name.encode()) + sized(CONTENT) for name in ("../../../../planted", BLOB))
    (copied / "unsynced.log").write_bytes(bytes.fromhex(ENTRY) + sized(body))
    cluster.stop("n0")
    shutil.copytree(copied, blobs, dirs_exist_ok=True)
    cluster.start("n0")
    until("n0 to take the blob from the log", (blobs / BLOB).exists)
    promise(not (cluster.dir / "n0/planted").exists(), "a file in a record's blobs has made the node write outside that folder")
